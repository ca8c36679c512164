"""Runs unmodified Redis clients with their default options."""

import csv
import subprocess

import pytest
import redis

from resp_connection import encode_command


def run_program(*arguments, stdin=b""):
    result = subprocess.run([str(argument) for argument in arguments], input=stdin,
                            capture_output=True, timeout=120, check=False)
    assert result.returncode == 0 and not result.stderr, result
    return result.stdout.decode()


@pytest.mark.parametrize("protocol", [2, 3])
def test_redis_cli(gateway, protocol):
    key = f"cli:{protocol}"
    script = f"CAUSAL HSET {key} position 3,4\nMULTI\nHINCRBY {key} gems 5\nEXEC\nHGETALL {key}\n"
    output = run_program("redis-cli", f"-{protocol}", "-p", gateway.port, stdin=script.encode())
    assert output.split() == ["1", "OK", "QUEUED", "5", "gems", "5", "position", "3,4"]


def test_redis_cli_pipe_mode(gateway):
    commands = b"".join(encode_command("SET", f"{{pipe}}:{index}", index) for index in range(5000))
    output = run_program("redis-cli", "-p", gateway.port, "--pipe", stdin=commands)
    assert "errors: 0, replies: 5000" in output
    assert run_program("redis-cli", "-p", gateway.port, "GET", "{pipe}:4999") == "4999\n"


@pytest.mark.parametrize("options", [[], ["-3", "-P", "8"]])
def test_redis_benchmark(gateway, connection, options):
    connection.run_command("DEL counter:__rand_int__")
    output = run_program("redis-benchmark", "-p", gateway.port, "-n", 400, "-c", 10, "--csv",
                         "-t", "ping,set,get,incr,lpush,hset,lrange_100,mset", *options)
    assert len(list(csv.DictReader(output.splitlines()))) >= 9
    assert connection.run_command("GET counter:__rand_int__") == b"400"


@pytest.mark.parametrize("protocol", [2, 3])
def test_redis_py(gateway, protocol):
    has_resp3 = redis.VERSION >= (5,)
    if protocol == 3 and not has_resp3:
        pytest.skip(f"redis-py {redis.__version__} has no RESP3")
    client = redis.Redis("127.0.0.1", gateway.port, client_name="game", decode_responses=True,
                         **({"protocol": protocol} if has_resp3 else {}))
    text, buyer, seller = (f"python:{protocol}:{name}" for name in ("text", "buyer", "seller"))
    assert client.set(text, "héllo", ex=100, nx=True)
    assert client.mget(text, buyer) == ["héllo", None]
    assert client.hset(buyer, mapping={"gems": 20, "name": "ada"}) == 2
    assert client.pipeline().hincrby(buyer, "gems", -3).incr(seller, 3).execute() == [17, 3]
    with pytest.raises(redis.ResponseError, match="WRONGTYPE"):
        client.pipeline().hincrby(buyer, "gems", -3).hincrby(seller, "gems", 3).execute()
    with pytest.raises(redis.ResponseError, match="CONDITIONFAILED"):
        client.execute_command("APPLY", "IFATLEAST", buyer, "gems", 18)
    assert client.hgetall(buyer) == {"gems": "17", "name": "ada"}
    assert client.info()["role"] == "master"
    assert client.command()["apply"]["arity"] == -3
    client.close()


@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("library", ["ioredis", "node-redis"])
def test_node_client(gateway, node_directory, library, protocol):
    run_program("node", node_directory / "node_clients.js", library, protocol, gateway.port)

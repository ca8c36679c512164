"""The script of docs/redis-migration.md, against redis-server."""

import contextlib
import importlib.util
import itertools
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import Mock

import pytest
import redis

from cluster_fixtures import SOURCE_DIRECTORY
from gateway_process import Gateway


def load_script():
    specification = importlib.util.spec_from_file_location(
        "copy_from_redis", SOURCE_DIRECTORY / "examples" / "copy_from_redis.py")
    script = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(script)
    return script


@pytest.fixture
def source_url(tmp_path: Path) -> Iterator[str]:
    socket_path = tmp_path / "socket"
    with subprocess.Popen(["redis-server", "--port", "0", "--unixsocket", socket_path,
                           "--save", ""], cwd=tmp_path, stdout=subprocess.PIPE) as process:
        assert any(b"ready to accept" in line.lower() for line in process.stdout)
        yield f"unix://{socket_path}"
        process.kill()


@pytest.mark.parametrize("push_command", ["RPUSH", "LPUSH"])
def test_copies_supported_keys_and_names_the_others(default_gateway: Gateway, source_url: str,
                                                    push_command: str) -> None:
    source, target = redis.Redis.from_url(source_url), redis.Redis(port=default_gateway.port)
    source.set("string", b"\x00\xff", pxat=4_000_000_000_123)
    source.hset("wide", mapping={str(index): index for index in range(5000)} | {"coins": 5})
    source.hset("large", mapping={name: name * (7 << 20) for name in "abc"})
    source.rpush("list", *range(1200))
    source.sadd("set", "member")
    source.zadd("zset", {"a": 0.1, "b": float("inf")})
    source.setbit("bitmap", 300_000_000, 1)
    source.xadd("stream", {"a": 1})
    source.hset("long_name", mapping={**{str(index): 1 for index in range(5000)}, "n" * 1025: 1})

    for _ in range(2):
        result = subprocess.run(
            [sys.executable, SOURCE_DIRECTORY / "examples" / "copy_from_redis.py", source_url,
             f"redis://127.0.0.1:{default_gateway.port}", "--push", push_command],
            capture_output=True, text=True, check=False)
        assert (result.returncode, result.stdout) == (1, "copied 6 keys; 3 failed\n")
        assert "b'stream': the type stream" in result.stderr and "b'long_name': " in result.stderr
        assert "b'bitmap': a value has 37500001 bytes" in result.stderr

    assert target.exists("stream", "long_name") == 0
    for command in ("GET string", "PEXPIRETIME string", "PEXPIRETIME wide", "HGETALL wide",
                    "HGETALL large", "LRANGE list 0 -1", "SMEMBERS set", "ZMSCORE zset a b"):
        assert target.execute_command(*command.split()) == source.execute_command(*command.split())
    block = target.pipeline().execute_command("APPLY", "ID", push_command)
    assert block.execute_command(push_command, "list", "new").execute()[1] == 1201


def test_interrupted_copy_leaves_no_key_without_its_deadline(default_gateway: Gateway,
                                                             source_url: str) -> None:
    class InterruptedTarget(redis.Redis):
        def pipeline(self):
            if next(block_indexes) == block_count:
                raise KeyboardInterrupt
            return super().pipeline()

    script = load_script()
    source, target = redis.Redis.from_url(source_url), InterruptedTarget(port=default_gateway.port)
    source.rpush("locks", *range(2000))
    source.pexpireat("locks", 4_000_000_000_123)
    for block_count in range(1, 4):
        block_indexes = itertools.count()
        with pytest.raises(KeyboardInterrupt):
            script.copy_key(source, target, b"locks")
        assert target.execute_command("PEXPIRETIME", "locks") in (-2, 4_000_000_000_123)
    assert target.llen("locks") > 0


def test_repeated_copy_replaces_a_very_large_hash(default_gateway: Gateway,
                                                  source_url: str) -> None:
    field_count = 140_000  # More than a request may delete of a record that it writes again.
    redis.Redis.from_url(source_url).hset("huge", mapping=dict.fromkeys(range(field_count), 1))
    for _ in range(2):
        subprocess.run([sys.executable, SOURCE_DIRECTORY / "examples" / "copy_from_redis.py",
                        source_url, f"redis://127.0.0.1:{default_gateway.port}"], check=True)
    assert redis.Redis(port=default_gateway.port).hlen("huge") == field_count


@pytest.mark.parametrize("delayed_index, arrival_index", itertools.product(range(3), range(5)))
def test_late_block_of_interrupted_copy_does_not_change_its_repeat(
        default_gateway: Gateway, source_url: str, key: str, delayed_index: int,
        arrival_index: int) -> None:
    delayed_executions = []

    def run_delayed_block():
        with contextlib.suppress(redis.WatchError):
            delayed_executions.pop()()

    class InterruptedTarget(redis.Redis):
        def pipeline(self):
            block = super().pipeline()
            if next(block_indexes) == delayed_index:
                delayed_executions.append(block.execute)
                block.execute = Mock(side_effect=KeyboardInterrupt)
            return block

    class RepeatTarget(redis.Redis):
        def pipeline(self):
            if next(block_indexes) == arrival_index:
                run_delayed_block()
            return super().pipeline()

    script = load_script()
    source, target = redis.Redis.from_url(source_url), RepeatTarget(port=default_gateway.port)
    source.rpush(key, *range(1200))
    block_indexes = itertools.count()
    with pytest.raises(KeyboardInterrupt):
        script.copy_key(source, InterruptedTarget(port=default_gateway.port), key.encode())
    block_indexes = itertools.count()
    script.copy_key(source, target, key.encode())
    if delayed_executions:
        run_delayed_block()
    assert target.lrange(key, 0, -1) == source.lrange(key, 0, -1)

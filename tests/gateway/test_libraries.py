"""Runs unmodified libraries under contention, through two gateways at once."""

import concurrent.futures
import subprocess

import pytest
import redis
from django.conf import settings
from django.core.cache import caches


@pytest.fixture(scope="module")
def cluster(make_cluster):
    return make_cluster("--nodes", "1", "--shards", "4")


@pytest.fixture
def ports(gateway, second_gateway):
    return [str(gateway.port), str(second_gateway.port)]


def run_concurrently(action):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        return sorted(pool.map(action, range(800)))


@pytest.mark.parametrize("name", ["redlock", "rate-limiter-flexible", "keyv", "socket.io"])
def test_node_library(node_directory, ports, name):
    subprocess.run(["node", node_directory / "node_libraries.js", name, *ports], check=True,
                   timeout=400)


def test_redis_py_lock(ports):
    clients = [redis.Redis("127.0.0.1", port) for port in ports]

    def increment_count(index):
        client = clients[index % 2]
        with client.lock("python:lock", timeout=600, sleep=0.02) as lock:
            if index % 100 == 0:
                assert lock.extend(10) and lock.reacquire() and lock.owned()
            count = int(client.get("python:count") or 0) + 1
            client.set("python:count", count)
            return count

    assert run_concurrently(increment_count) == list(range(1, 801))


def test_redis_py_transaction(ports):
    clients = [redis.Redis("127.0.0.1", port) for port in ports]

    def increment_count(pipeline):
        count = int(pipeline.get("watched:count") or 0) + 1
        pipeline.multi()
        pipeline.set("watched:count", count)
        return count

    assert run_concurrently(lambda index: clients[index % 2].transaction(
        increment_count, "watched:count", value_from_callable=True)) == list(range(1, 801))


def test_django_redis(ports):
    settings.configure(CACHES={
        name: {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://127.0.0.1:{path}"}
        for name, path in {**{port: f"{port}/1" for port in ports}, "shared": ports[0]}.items()})
    players = redis.Redis("127.0.0.1", ports[0])
    players.flushall()
    caches["shared"].set("count", 1)
    caches["shared"].clear()
    assert caches["shared"].get("count") is None
    players.hset("player:1", "name", "ada")
    with pytest.raises(redis.ResponseError, match="records of native clients"):
        caches["shared"].clear()

    cache = caches[ports[0]]
    cache.set_many({"count": 0, "page:1": "a", "page:2": {"b": 1}}, timeout=3600)
    assert run_concurrently(lambda index: caches[ports[index % 2]].incr("count")) == list(
        range(1, 801))
    assert sorted(cache.keys("page:*")) == ["page:1", "page:2"]
    assert cache.delete_pattern("page:*") == 2
    assert cache.get("count") == 800 and cache.ttl("count") > 0
    cache.clear()
    assert cache.get("count") is None
    assert players.hget("player:1", "name") == b"ada"

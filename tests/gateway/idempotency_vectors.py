"""Keyed commands whose stored outcomes and replies idempotency_vectors.json pins.

To write that file, run this module with the programs of a release:
TANDEMKV_BIN_DIRECTORY=RELEASE/build/bin PYTHONPATH=tests/support python3 THIS_FILE
"""

import itertools
import json
import pathlib

from cluster_fixtures import run_cluster
from gateway_process import start_gateway
from resp_connection import RespConnection

VECTORS_PATH = pathlib.Path(__file__).with_suffix(".json")
TIME_TO_LIVE_MS = 200 * 365 * 86400 * 1000
SCRIPT = "return(redis.call('INCR',KEYS[1]))"
SINGLE_COMMANDS = [
    "INCREMENT player coins 5 APPEND player log 3 line GET player coins",
    "IFATLEAST player coins 100 INCREMENT player coins -100", "HSET hash a 1 b 2",
    "HSETNX hash c 3", "HINCRBY hash a 2", "HDEL hash b", "INCR counter", "INCRBY counter 4",
    "SETNX lock me", "GETDEL lock", "MSET first 1 second 2", "DEL first", "EXPIRE second 99999",
    "RPUSH list a b c d e f g", "LPUSH list z", "LPOP list", "LREM list 1 g", "LSET list 0 y",
    "LTRIM list 0 9", "SADD set a b", "SREM set b", "ZADD board GT 1 ada 2 bob",
    "ZINCRBY board 2 ada", "ZREM board bob", "ZPOPMAX board", "PUBLISH channel text", "INCR hash",
    "SMOVE set other a", "spop other", "HINCRBYFLOAT hash a 0.5", "HINCRBYFLOAT hash a text",
    "LMOVE list target LEFT RIGHT", "lmove list target left RIGHT", "LINSERT list before d x",
    "BLPOP list 1", "BLMOVE list target RIGHT left 1", "RENAME second third",
    f"EVAL {SCRIPT} 1 counter",
]
BLOCKS = [
    ["HINCRBY player coins 1", "HGET player coins", "GET counter", "SET text a", "LRANGE list 0 1",
     "HMGET hash a b", "HGETALL player", "SCARD set", "ZSCORE board ada", "EXISTS hash"],
    ["APPLY IFRECORD absent", "HINCRBY player coins 1"],
    ["HINCRBYFLOAT player coins 1", "LPOS list d rank 1", "INCR counter"],
]


# Release 0.3.3 translated these into other operations, so only its outcomes are pinned.
CHANGED_PIPELINES = [
    ["KEY PEXPIRE player 99999999"], ["KEY PEXPIRE absent 1000"], ["KEY SET player country XX"],
    ["KEY ZREMRANGEBYLEX names [a [b"], ["KEY ZREMRANGEBYLEX player [a [b"],
    ["MULTI", "KEY SET player method get", "INCR counter", "PUBLISH channel text", "EXEC"],
    ["MULTI", "KEY PEXPIRE player 99999999", "APPLY IFRECORD absent", "EXEC"],
    ["MULTI", "KEY", "INCR counter", "ZRANGEBYLEX names [a +", "PING", "KEY", "EXEC"],
    ["MULTI", "KEY", "INCRBYFLOAT counter 1", "ZLEXCOUNT names - (z", "TIME", "EXEC"],
    ["WATCH player", "MULTI", "KEY", "INCR counter", "TIME", "EXEC"],
    ["MULTI", "KEY", "INCR counter", "TIME", "EXEC"],
]


def run_changed_pipelines(cluster) -> list[str]:
    """Returns the last reply of each."""
    numbers = itertools.count()
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        replies = [connection.run_pipeline(*(
            line.replace("KEY", f"APPLY ID changed:{next(numbers)} PX {TIME_TO_LIVE_MS}")
            for line in pipeline))[-1] for pipeline in CHANGED_PIPELINES]
    # A block without a procedure stored only the results of its operations.
    return [*map(repr, replies[:-1]), repr(replies[-1][:-1])]


def list_pipelines() -> list[list[str]]:
    def make_key(*name: object) -> str:
        return f"APPLY ID {':'.join(map(str, name))} PX {TIME_TO_LIVE_MS}"

    pipelines = [[f"{make_key(index)} {command}"] for index, command in enumerate(SINGLE_COMMANDS)]
    for index, block in enumerate(BLOCKS):
        for watch, end in (([], "EXEC"), (["WATCH player"], "EXEC"), (["WATCH player"], "exec")):
            for key_count in (1, 3):
                keys = [make_key(index, len(pipelines), number) for number in range(key_count)]
                pipelines.append([*watch, "MULTI", *keys, *block, end])
    return pipelines


def run_pipelines(cluster) -> list[str]:
    """Returns the last reply of each."""
    with start_gateway(cluster) as gateway, RespConnection(gateway.port) as connection:
        return [repr(connection.run_pipeline(*pipeline)[-1]) for pipeline in list_pipelines()]


def export_keys(cluster) -> list[dict]:
    lines = cluster.run_client_command("export", "--prefix", "idempotency:v2:").splitlines()
    return [json.loads(line) for line in sorted(lines)]


if __name__ == "__main__":
    with run_cluster("--nodes", "1", "--shards", "4") as release_cluster:
        vectors = {"replies": run_pipelines(release_cluster),
                   "records": export_keys(release_cluster)}
        with start_gateway(release_cluster) as gateway, RespConnection(gateway.port) as connection:
            connection.run_command("ZADD names 0 a 0 b 0 c")
        vectors["changed_replies"] = run_changed_pipelines(release_cluster)
        vectors["changed_records"] = [record for record in export_keys(release_cluster)
                                      if record not in vectors["records"]]
    VECTORS_PATH.write_text("{" + ",\n".join(
        f'"{name}": [\n' + ",\n".join(map(json.dumps, items)) + "]"
        for name, items in vectors.items()) + "}\n")

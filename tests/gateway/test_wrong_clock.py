import os
import pathlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from fake_time import set_offset, shift_clocks
from gateway_process import start_gateway
from resp_connection import RespConnection


@pytest.mark.parametrize("offset", ["-25h", "+25h"])
def test_expiry_commands_do_not_depend_on_clock_of_gateway(cluster, tmp_path, offset):
    offset_path = set_offset(tmp_path / "offset", offset)
    with shift_clocks(os.environ, offset_path), start_gateway(cluster) as gateway:
        assert "libfaketime" in pathlib.Path(f"/proc/{gateway.process.pid}/maps").read_text()
        client = redis.Redis(port=gateway.port)
        start_time = int(time.time())
        assert client.set("lock", "owner", ex=600)
        deadline_ms = client.execute_command("PEXPIRETIME", "lock")
        assert start_time <= deadline_ms / 1000 - 600 <= time.time()
        assert 500 < client.ttl("lock") <= 600
        assert not client.expire("lock", 300, gt=True)
        assert not client.expire("lock", 900, lt=True)
        assert client.expire("lock", 900, gt=True)
        assert client.expire("lock", 300, lt=True)
        assert 200_000 < client.pttl("lock") <= 300_000

        assert client.expireat("lock", start_time + 3600)
        assert 3500 < client.ttl("lock") <= 3600
        transaction = client.pipeline().expireat("lock", start_time - 60).exists("lock")
        assert transaction.execute() == [True, 0]
        client.close()


@pytest.mark.parametrize("offset", ["-25h", "+25h"])
def test_time_does_not_depend_on_clock_of_gateway(cluster, connection, key, tmp_path, offset):
    """The script returns whether its time follows that of the previous run."""
    script = """local time = redis.call('TIME')
                time = time[1] * 1e6 + time[2]
                return time > tonumber(redis.call('GETSET', KEYS[1], time) or 0)"""

    def run_scripts(client):
        return [client.run_command(["EVAL", script, 1, key]) for _ in range(100)]

    offset_path = set_offset(tmp_path / "offset", offset)
    with (shift_clocks(os.environ, offset_path), start_gateway(cluster) as gateway,
          RespConnection(gateway.port) as shifted, ThreadPoolExecutor(2) as executor):
        start_time = int(time.time())
        plain, _, _, (in_block,), in_script = shifted.run_pipeline(
            "TIME", "MULTI", "TIME", "EXEC", ["EVAL_RO", "return redis.call('TIME')", 0])
        times = [tuple(map(int, reply)) for reply in (plain, in_block, in_script)]
        assert (start_time - 1, 0) < times[0] < times[1] < times[2] < (time.time() + 1, 0)
        assert list(executor.map(run_scripts, (shifted, connection))) == [[1] * 100] * 2

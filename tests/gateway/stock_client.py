"""One interface to redis-py, ioredis and node-redis, each with its default options."""

import contextlib
import itertools
import json
import pathlib
import subprocess
import threading
import time
from concurrent.futures import Future

import redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def is_error(reply):
    return isinstance(reply, str) and reply.startswith("error ")


def make_redis_py(port, **options):
    """Returns a client that resends as redis-py 6 and later do, also with Debian's version 4."""
    if redis.VERSION < (6,):
        options |= {"retry": Retry(ConstantBackoff(0.01), 10),
                    "retry_on_error": [redis.ConnectionError, redis.TimeoutError]}
    return redis.Redis("127.0.0.1", port, **options)


def run_block(client, commands):
    def send_block():
        block = client.pipeline()
        for command in commands:
            block.execute_command(*command.split())
        return block.execute()

    # Version 4 does not resend a block after a connection error.
    retry = Retry(ConstantBackoff(0.01), 10 if redis.VERSION < (6,) else 0)
    return retry.call_with_retry(send_block, lambda error: None)


@contextlib.contextmanager
def open_redis_py(port):
    def run_commands(*commands, uses_new_connection=False):
        client = make_redis_py(port, decode_responses=True) if uses_new_connection else pool_client
        client.response_callbacks.clear()
        try:
            if len(commands) == 1:
                return client.execute_command(*commands[0].split())
            return run_block(client, commands)
        except redis.RedisError as error:
            return f"error {error}"
        finally:
            if uses_new_connection:
                client.connection_pool.disconnect()

    pool_client = make_redis_py(port, decode_responses=True)
    yield run_commands
    pool_client.connection_pool.disconnect()


@contextlib.contextmanager
def open_node_client(library, port):
    def run_commands(*commands, uses_new_connection=False):
        with lock:
            call_id = next(call_ids)
            replies[call_id] = reply = Future()
            call = [call_id, [command.split() for command in commands], uses_new_connection]
            print(json.dumps(call), file=process.stdin, flush=True)
        return reply.result(60)

    def read_replies():
        for call_id, reply in map(json.loads, process.stdout):
            replies.pop(call_id).set_result(reply)

    replies, call_ids, lock = {}, itertools.count(), threading.Lock()
    with subprocess.Popen(["node", pathlib.Path(__file__).with_suffix(".js"), library, str(port)],
                          text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        reader = threading.Thread(target=read_replies)
        reader.start()
        try:
            yield run_commands
        finally:
            process.kill()
            reader.join()


def open_stock_client(library, port):
    """The context is a thread-safe run_commands(*commands, uses_new_connection=False).

    Several commands form a MULTI block. It returns the reply, or "error " and a message.
    """
    return open_redis_py(port) if library == "redis-py" else open_node_client(library, port)

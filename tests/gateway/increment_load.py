"""Loops of stock clients that increment counters, and the check of their replies."""

import collections
import contextlib
import subprocess
import threading
import time

import redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def make_redis_py(port, **options):
    """Returns a client with the defaults of redis-py 6 and later, also with Debian's version 4."""
    def announce_library(connection):
        connection.on_connect()
        connection.send_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
        connection.read_response()

    if redis.VERSION < (6,):
        options |= {"redis_connect_func": announce_library,
                    "retry": Retry(ConstantBackoff(0.01), 10),
                    "retry_on_error": [redis.ConnectionError, redis.TimeoutError]}
    return redis.Redis("127.0.0.1", port, **options)


class IncrementLoad:
    def __init__(self, keys):
        self.keys = keys
        self.outcomes = [[] for _ in keys]  # For each loop: sums and error messages.

    @contextlib.contextmanager
    def run_redis_py(self, port):
        client = make_redis_py(port)
        stop_requested = threading.Event()

        def run_loop(key, outcomes):
            while not stop_requested.is_set():
                try:
                    outcomes.append(client.hincrby(key, "n", 1))
                except redis.RedisError as error:
                    outcomes.append(f"error {error}")
                    time.sleep(0.02)

        threads = [threading.Thread(target=run_loop, args=arguments)
                   for arguments in zip(self.keys, self.outcomes)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop_requested.set()
            for thread in threads:
                thread.join()
            client.connection_pool.disconnect()

    @contextlib.contextmanager
    def run_node(self, script, library, port):
        def read_outcomes():
            for line in process.stdout:
                index, outcome = line.rstrip().split(" ", 1)
                self.outcomes[int(index)].append(int(outcome) if outcome.isdigit() else outcome)

        with subprocess.Popen(["node", script, library, str(port), *self.keys], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            reader = threading.Thread(target=read_outcomes)
            reader.start()
            try:
                yield
                process.stdin.close()
                assert process.wait(60) == 0
            finally:
                process.kill()
                reader.join()

    def wait_for_replies(self, reply_count=30):
        """Waits until every loop has received reply_count further sums."""
        offsets = [len(outcomes) for outcomes in self.outcomes]
        wait_until(lambda: all(
            sum(isinstance(outcome, int) for outcome in outcomes[offset:]) >= reply_count
            for outcomes, offset in zip(self.outcomes, offsets)))

    def get_errors(self):
        return [outcome for outcomes in self.outcomes for outcome in outcomes
                if isinstance(outcome, str)]

    def check_counters(self, connection):
        """Each acknowledged command was applied once, and each failed one at most once."""
        sums, error_counts = collections.defaultdict(list), collections.Counter()
        for key, outcomes in zip(self.keys, self.outcomes):
            last_sum, recent_error_count = 0, 0
            for outcome in outcomes:
                if isinstance(outcome, int):
                    if self.keys.count(key) == 1:
                        assert 1 <= outcome - last_sum <= 1 + recent_error_count, str(outcomes)
                    last_sum, recent_error_count = outcome, 0
                    sums[key].append(outcome)
                elif "ABORTED" not in outcome:
                    recent_error_count += 1
                    error_counts[key] += 1
        for key, acknowledged in sums.items():
            applied_count = int(connection.run_command(["HGET", key, "n"]))
            assert len(set(acknowledged)) == len(acknowledged)
            assert 0 <= applied_count - len(acknowledged) <= error_counts[key], key

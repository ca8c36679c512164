#!/usr/bin/env python3
"""Prints how many round trips the requests of docs/recipes.md take through a relay."""

import argparse
import secrets
import statistics
import time
from collections.abc import Callable
from typing import Any

import harness

PLAYER_KEY, LOCK_KEY, FENCE_KEY = "player:ada", "login:{player:ada}", "fence:{player:ada}"
TOKEN = "token"
LOCK_SECONDS = 3600
# In round trips. The previous request's entries and decisions have then committed.
PAUSE_ROUND_TRIP_COUNT = 4


def make_login(request: Any, lock_key: str) -> Any:
    return (request.require_no_record(lock_key).set_field(lock_key, "owner", TOKEN)
            .set_expiry(lock_key, LOCK_SECONDS))


def list_cases(create_request: Callable[..., Any]) -> dict[str, Callable[[str], Any]]:
    """Each function takes a new random name, which has no tag."""
    def make_purchase(request: Any) -> Any:
        return (request.require_at_least(PLAYER_KEY, "coins", 1)
                .increment_field(PLAYER_KEY, "coins", -1))

    def make_guarded_request(consistency: str) -> Any:
        return create_request(consistency).require_equal(FENCE_KEY, "token", TOKEN)

    return {
        "purchase without a key": lambda name: make_purchase(create_request()),
        "keyed purchase with a tag": lambda name: make_purchase(create_request())
        .set_idempotency_key(f"{{{PLAYER_KEY}}}:{name}"),
        "keyed purchase without a tag": lambda name: make_purchase(create_request())
        .set_idempotency_key(name),
        "keyed trade across shards": lambda name: make_purchase(create_request())
        .increment_field(f"seller:{name}", "coins", 1).set_idempotency_key(name),
        "keyed purchase with a fencing token": lambda name: make_purchase(
            make_guarded_request("strong")).set_idempotency_key(f"{{{PLAYER_KEY}}}:{name}"),
        "causal read with a deadline": lambda name: create_request("causal")
        .get_field(LOCK_KEY, "owner"),
        "causal write with a deadline": lambda name: create_request("causal")
        .set_field(LOCK_KEY, "zone", name),
        "causal renewal": lambda name: make_guarded_request("causal")
        .set_field(LOCK_KEY, "owner", TOKEN).set_expiry(LOCK_KEY, LOCK_SECONDS),
        "strong read with a deadline": lambda name: create_request().get_field(LOCK_KEY, "owner"),
        "strong write with a deadline": lambda name: create_request()
        .set_field(LOCK_KEY, "zone", name),
        "login, which sets a time to live": lambda name: make_login(create_request(), name),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--round-trip-us", type=int, default=20_000)
    parser.add_argument("--request-count", type=int, default=50, help="of each case")
    options = parser.parse_args()
    round_trip_seconds = options.round_trip_us / 1e6
    with harness.start_delayed_cluster(options, options.round_trip_us) as cluster:
        package = cluster.import_python_client()
        with package.Client(str(cluster.get_config_path())) as client:
            session = client.open_session()
            session.execute_request(
                make_login(package.Request(), LOCK_KEY).set_field(FENCE_KEY, "token", TOKEN)
                .set_integer(PLAYER_KEY, "coins", 10**9))
            for title, make_request in list_cases(package.Request).items():
                round_trip_counts = []
                for _ in range(options.request_count):
                    request = make_request(secrets.token_hex(8))
                    time.sleep(PAUSE_ROUND_TRIP_COUNT * round_trip_seconds)
                    start_time = time.monotonic()
                    session.execute_request(request)
                    round_trip_counts.append((time.monotonic() - start_time) / round_trip_seconds)
                print(f"{title}: median {statistics.median(round_trip_counts):.2f},"
                      f" maximum {max(round_trip_counts):.2f}", flush=True)
    return 0


if __name__ == "__main__":
    harness.run_main(main)

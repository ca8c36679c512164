"""A small cluster, and requests that return or repeat their errors."""

import sys
import time

from membership_support import MembershipCluster
from report_support import Request, TandemKVError

IS_CONTROL = "--control" in sys.argv


class SmallCluster(MembershipCluster):
    """A MembershipCluster whose nodes need not all lead a shard."""

    def start_cluster(self):
        self.start_nodes(*self.founder_ids)
        self.require_command("cluster", "create")
        self.require_health()


def try_execute(client, request):
    """Runs request in a new session. Returns the Reply, or the TandemKVError."""
    try:
        return client.open_session().execute_request(request)
    except TandemKVError as error:
        return error


def is_error(outcome):
    return isinstance(outcome, TandemKVError)


def require_reply(client, request, timeout_seconds=30):
    """Repeats an idempotent request until it succeeds."""
    deadline = time.monotonic() + timeout_seconds
    while is_error(outcome := try_execute(client, request)):
        assert time.monotonic() < deadline, outcome
        time.sleep(0.1)
    return outcome


def read_field(client, key, field):
    return require_reply(client, Request().get_field(key, field)).results[0].value


def find_key_of_other_shard(client, key, prefix):
    """Returns a key with prefix that a causal write cannot combine with key."""
    for index in range(200):
        other_key = f"{prefix}{index}"
        outcome = try_execute(
            client, Request("causal").delete_field(key, "unused").delete_field(other_key, "unused"))
        if type(outcome).__name__ == "InvalidArgumentError":
            return other_key
    raise AssertionError(f"all keys with prefix={prefix!r} share the shard of key={key!r}")

"""The crash of one leader loses an acknowledged strong write, and half of a transaction.

Promise: an acknowledged strong write survives the crash of a minority, a lost causal write does not
undo it, its replay has the result that the client received, and a transaction applies on all of its
shards or none.
Trigger: a sorted set has slightly more than 65,536 members. The leader's links to its followers
fail. One session trims the set causally. Another deletes the field in a strong request, which also
pays the prize, and completes on the fast path. The leader then crashes.
Expected: the request fails without an effect, or all of its effects survive.
Cause: Set and DeleteField are Blind, so Evaluator::open_operation (src/data/evaluator.cc) adds no
dependency on the field, and the request is fast despite the pending trim. The failover loses the
trim. The replay then finds more than max_removed_item_count members, and Collection::remove_items
(src/data/collection.cc) fails the request. Its comment assumes that a replay finds the same items.
--control commits the trim before the links fail.
"""

import time

from partition_support import RoutedCluster  # Restarts the script in private namespaces.

from protocol_support import IS_CONTROL, execute_request, find_key, get_leaders
from report_support import Client, Request, TandemKVError, report_result
from tandemkv import IndeterminateError, Range

MEMBER_COUNT = 65_600
SHARD_COUNT = 5
MAX_ATTEMPT_COUNT = 3


def run_attempt(cluster, name, is_transaction):
    """Returns whether the state agrees with the reply, or None if the request failed."""
    season = find_key(f"season-{name}", 0, SHARD_COUNT)
    leaders = get_leaders(cluster)
    other_shard = next(shard for shard in range(SHARD_COUNT) if leaders[shard] != leaders[0])
    winner = find_key(f"player-{name}", other_shard if is_transaction else 0, SHARD_COUNT)
    with Client(cluster.config, default_timeout=10, on_lost_writes=lambda *_: None) as client:
        causal_session, session = client.open_session(), client.open_session()
        for first_index in range(0, MEMBER_COUNT, 400):
            request = Request()
            for index in range(first_index, first_index + 400):
                request.set_score(season, "scores", b"%d" % index, index)
            session.execute_request(request)
        session.execute_request(
            Request().set_field(season, "prize", 100).set_field(winner, "coins", 0)
        )
        time.sleep(2)
        leader_id = get_leaders(cluster)[0]
        trim = Request("causal").remove_range(season, "scores", Range(limit=100))
        if IS_CONTROL:
            causal_session.execute_request(trim)
            causal_session.flush_writes()
            time.sleep(0.2)
        cluster.network.drop_packets([leader_id], set(cluster.founder_ids) - {leader_id})
        if not IS_CONTROL:
            causal_session.execute_request(trim)
        reply = execute_request(
            session,
            Request()
            .delete_field(season, "scores")
            .increment_field(season, "prize", -100)
            .increment_field(winner, "coins", 100),
        )
        cluster.stop_nodes(leader_id)
        time.sleep(1)
        state = Request().get_size(season, "scores").get_field(season, "prize")
        results = client.open_session().execute_request(state.get_field(winner, "coins")).results
    cluster.network.heal_links()
    cluster.start_nodes(leader_id)
    cluster.require_health()
    member_count, prize, coins = (result.get_integer() or 0 for result in results)
    has_failed = isinstance(reply, TandemKVError)
    print(
        f"{name}: {reply!r:.80}" if has_failed else f"{name}: ok, fast={reply.used_fast_path}",
        f"; after the failover members={member_count}, prize={prize}, coins={coins}",
        sep="",
    )
    is_applied = (member_count, prize, coins) == (0, 0, 100)
    if not has_failed:
        return is_applied
    if (prize, coins) == (100, 0):
        return None
    return is_applied and isinstance(reply, IndeterminateError)


with RoutedCluster(5, 5, shard_count=SHARD_COUNT, is_on_tmpfs=True) as cluster:
    cluster.start_cluster()
    wrong_count = 0
    for form in ("one-shard", "transaction"):
        # On a slow machine the election can precede the reply, which is then an error.
        for attempt in range(MAX_ATTEMPT_COUNT):
            is_correct = run_attempt(cluster, f"{form}-{attempt}", form == "transaction")
            if is_correct is not None:
                wrong_count += not is_correct
                break
    report_result(wrong_count == 0, f"{wrong_count} of 2 requests lost acknowledged effects")

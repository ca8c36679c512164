"""A planned change of a leader fails `purge` on a healthy cluster.

Trigger: each purge starts beside a series of `shard transfer` commands.
Expected: every purge succeeds. --control omits the transfers.
"""

from concurrent.futures import ThreadPoolExecutor

from clients_support import IS_CONTROL
from report_support import FaultCluster, report_result

PURGE_COUNT = 12


def transfer_shard(shard, round_index):
    for index in range(0 if IS_CONTROL else 4):
        cluster.run_program("shard", "transfer", shard, 1 + (round_index + index) % 3)


with FaultCluster(node_count=3, shard_count=8, checkpoint_interval="1s", client_expiry="3s",
                  leader_return_delay="100ms") as cluster, ThreadPoolExecutor(8) as pool:
    cluster.start_cluster()
    errors = []
    for round_index in range(PURGE_COUNT):
        transfers = [pool.submit(transfer_shard, shard, round_index) for shard in range(8)]
        result = cluster.run_command("purge")
        errors += [result.stderr.splitlines()[-1]] if result.returncode != 0 else []
        for transfer in transfers:
            transfer.result()
report_result(not errors, f"{len(errors)} of {PURGE_COUNT} purges failed: {errors[:2]}")

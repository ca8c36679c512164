# Two reproductions no longer tested anything

Found by a model-labelled tester. CI runs neither script, so nobody had noticed.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `burst_on_slow_uplink_deposes_leader.py` | A `TypeError`, whose exit status 1 counts as the bug | The fault suite's `Options` had gained a field | It passes the field, and imports `report_support`, so that an exception is a failed setup |
| `interrupted_restore_corrupts_its_repeat.py` | "no interrupted restore had a request in flight" | Since 0.4.0, clients start over UDP. The script delays TCP segments, which the kernel retransmits after the command's exit | Its cluster has `datagram_clients = false` |

Their timing, workloads and checks are unchanged. Both pass, and so do their controls. Of the second one's ten restores, all have delayed requests again, after none before.
Neither was run against a build with its original bug.

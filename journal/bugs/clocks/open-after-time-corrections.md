# What the corrections of times left open

**Found by** a model-labelled tester of the [corrections](../../protocol/time-corrections.md), on real processes with emulated clock faults. Each script's control passes. The causes are from reading. None is fixed, for lack of time.

| Script | Symptom | Cause, and a possible fix |
|---|---|---|
| `time_correction_aborts_old_archiver` (new with the corrections) | An archiver of 0.4.0 aborts at every start, and its `export` calls a manifest damaged. A new archiver continues without a gap | The correction is inside `CutDetail`, and the cluster version says nothing of archivers. Store it where 0.4.0 does not decode it |
| `clock_confirm_delays_history_times` (new too) | After a jump of 1 s, a write's time is late by the whole wait for `clock confirm` | A time counts as the end of its range. Add the step instead. The merge of the oldest of 33 corrections has the same effect on all time between them |
| `changes_just_after_suspension_omits_writes` | `--since` lists 0 of 20 writes, and `--follow` never prints them. With three replicas and default settings, in 3 of 18 suspensions | Samples from before the suspension count until `failure_timeout`. Select every write whose time is unconfirmed |
| `restart_loses_time_correction` | `--since` lists 0 of 20 writes after SIGTERM, also 10 s after `clock confirm` | A doubt that began after the start is not stored, and a correction only with the next write. Store both at once |
| `transfer_after_suspension_keeps_early_cut` | With `failure_timeout = 10s`, `--at` selects a write from 3 s later | Only the same leader corrects its cuts |
| `clock_confirm_after_suspension_repeats_payment` | A keyed payment applies twice within its time to live | The lone node assigns deadlines by its old time. Count them from the later clock |
| `busy_lone_node_misses_suspension` | Under load, a lone node missed 4 of 231 reported suspensions, and served an overdue record | `set_steady_time` pairs a fresh uptime with cached clocks. Count the total of suspensions instead |
| `suspension_with_follower_down_renews_expired_lock` | With default settings, a renewal commits 3 s after the deadline | X9 counts the voters, and not those that run |

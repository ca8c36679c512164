# Rehearsal of the run on 1,000 machines

## Questions for separate machines

1. Do two shards of 7.5 GB with cold logins run for 20 minutes without a failure and with level memory, and is a replica rebuilt at 80% of its link? On one machine, five such nodes share one disk and one page cache. Five servers and three other machines answer this.
2. Which machine causes each failed request, at the full run's machine size and load per machine? Do generators of one core suffice? One machine has no tunnel and no stolen time. A tenth of the full run answers this.
3. With the polling fixed, does the hottest shard fail over within 1 s, and do servers of three cores carry it at twice its rate? The collapse needs the tunnel's cost per packet. The same tenth answers this.
4. Above 256 machines, the tunnel connects on demand, and a fault can take half a minute to reach all machines. Do the steps and the timers still work, with ten machines lost? 276 machines answer this.
5. Does a handover at 30% of stolen time, instead of 45%, move too many leaderships? Only these hosts steal that much. The tenth answers this.

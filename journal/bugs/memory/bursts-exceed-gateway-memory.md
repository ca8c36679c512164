# Two bursts exceed a gateway's memory

**Open**; no fix has been tried. **Found by** a model-labelled tester. The scripts are expected failures.

| Script | How it shows, with `--memory-bytes 512MiB` | Cause | Direction |
|---|---|---|---|
| `reads_of_many_shards_exceed_gateway_memory` | 9,000 concurrent `MGET`s of 60 keys on 100 shards take 764 to 804 MiB, and nearly all get `TRYAGAIN` | By reading, no pool counts the client's 2 KiB for each part | Reserve that before the submission, which also bounds the work in flight |
| `pattern_subscription_burst_stalls_gateway` | 8,000 concurrent `PSUBSCRIBE`s take 671 to 741 MiB and stall other connections for 3 s. The first message then closes them all. That starts near 1,000 | `ChannelHub` creates an uncounted probe for each of 128 feeds and each command. A subscriber whose probes miss their deadline stays unsynchronized | Share one round of probes among concurrent commands, and finish a late one in the background |

# Settings that the cluster stores

## Problem

A node restarted with `strong_only_fields = []` accepted causal writes to `coins`, and `status` was healthy. A node
restarted with `failure_timeout = "3s"` ticked so rarely when idle that its peers held 31 elections in 20 s.

## Options

| Option | Verdict |
|---|---|
| Refuse links between nodes whose files differ | Every change would need a restart of all nodes at once |
| An entry in each shard's log | Exact, but one change is 400 entries with no common outcome, and timeouts belong to links, not shards |
| A part of the cluster map (chosen) | It is already versioned, stored on every node and given to joining nodes |

The map alone leaves a gap: nodes poll it, so a node that was down can win an election first, and with the metadata
shard unavailable it would keep the old rule for good. So each link also starts with the sender's settings. A vote
cannot overtake them. The mutation `link_omits_settings` shows the gap.

Values are stored as the TOML assignments that `--set` already parses. One table still defines every key, and a node
skips a key of a later release.

Shortening a timeout on an idle cluster needs care: peers have been silent for as long as the old value allowed. A change
therefore restarts the silence timers of the live links.

`memory_bytes`, disk and pacing settings stay in the file, since machines may differ and no answer depends on them.

# Three faults of the served term in session tokens

**Open**; no fix has been tried. **Found by** a model-labelled tester of [that change](token-from-before-copy.md). The scripts are expected failures. Release 0.4.0 lacks the first two faults.

| Script | How it shows | Cause | Direction |
|---|---|---|---|
| `outage_of_unused_shard_blocks_imported_session` | While all replicas of one shard are down, an imported session times out on healthy shards | The token names the shard whose term its client learnt last, which the session may never have used | Name the session's last shard, or accept the token once H6 reports the outage |
| `old_gateway_refuses_token_of_upgraded_one` | In step 4 of the rolling upgrade, programs of 0.4.0 refuse the tokens of upgraded ones | The longer tokens begin at cluster version 5, before that step | The manual now upgrades such programs before the last node |
| `relayed_token_misses_earlier_copy` | A client without a reply since the copy imports a token and exports it. That one reads the copy without an error | `verify_term` keeps the client's earlier term | Keep the imported term with the session |

# Three recipes gave wrong results

**Found by** a model-labelled tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `rollback_revives_fencing_token`: a former server's save undid the support rollback | The rollback's prefix `{player:42}:` selected the lock and the token | They are `login:{player:42}` and `fence:{player:42}`. An option of `restore` to exclude keys would be unsafe by default | That script |
| `player_of_two_queues_joins_two_matches` | Only joining a queue required that the player has no match | The match requires it too, and the matchmaker removes a player who fails that | `test_player_of_two_queues_joins_one_match` |
| Every guarded move of `{Clan}Bob` was refused | A brace in the name changed the keys' tags, and so their shards | The examples with causal guards percent-encode the name | `test_login_saves_for_a_name_with_braces` |

The recipes also say what follows an `indeterminate` login, whose plain repeat fails on its own lock, and `rolled_back` at a receipt.

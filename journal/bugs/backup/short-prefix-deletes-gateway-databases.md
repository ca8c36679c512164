# `delete-prefix t` deletes a gateway's databases 1 to 15

Found by a model-labelled review of 0.3.2, beside [the same bug for idempotency keys](rollback-deletes-idempotency-keys.md).

**How it showed.** `delete-prefix t` deleted the key `cart` of database 3, and `restore --prefix t` rolled it back.

**Cause.** Those databases, and the stored scripts, have the key prefix `tandemkv:redis:`.

**Fix.** Both commands select such records only if their prefix starts with `tandemkv:`. Scans and exports still list them.

**Cost.** None.

**Test.** `test_only_their_own_prefix_selects_the_databases_of_a_gateway`.

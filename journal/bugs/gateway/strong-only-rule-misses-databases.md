# A strong-only rule with a key prefix does not apply in databases 1 to 15

Found by a model-labelled tester, from reading.

**How it showed.** With the rule `player:*/gems`, `--at-least-once` accepted `HINCRBY player:1 gems 1` after `SELECT 12`, so a resend would run twice.

**Cause.** The gateway matched the rule against the record's key, which starts with the prefix of its database.

**Fix.** It also matches the key without that prefix. Nodes still match only the record's key, which is the one that native clients name.

**Cost.** Such plain writes are now refused.

**Test.** `test_rule_with_a_key_pattern_applies_in_every_database` in `tests/gateway/test_write_rule.py`.

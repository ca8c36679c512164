# The manual's example of `strong_only_fields` broke the login recipe

**Found by** a model-labelled tester, with `protected_coins_stop_login_renewal`: 20 s after a login, the example server refused every action.

**Cause.** The rule `coins` applies to all keys, so it forbids every causal `set_expiry`, as documented: the expiry would delete any protected field that the record has by then. The recipe renews its lock causally.

**Fix.** The manual's examples name the keys (`player:*/coins`), and the recipe names the restriction. The behavior of a rule without a prefix is unchanged, and its error names the cause.

**Test.** None shows the renewal under a rule. `tests/examples/test_game_server.py` uses the manual's setting for a short session.

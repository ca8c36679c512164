# A failover applied a plain write to a strong-only field

**Found by** a model-labelled tester, with `replay_applies_plain_write_to_protected_field.py`.

**Symptom.** A follower missed `config set strong_only_fields`. It witnessed the `HINCRBY` of a gateway that had missed it too, and the next leader replayed that.

**Cause.** Only a node that received a request tested `settings_version_bound`, and a minority of witnesses suffices for a replay.

**Fix (R13).** While any field is protected, a leader logs the version of its settings. Witness records keep the bound, and a replay skips one that the log has reached. A write that completed earlier precedes that entry, so no log has the entry without it.
A new leader logs it after its replay, and not beside deferred requests. `config set` waits for the entry's commit in each shard of which a member has not answered.

**Rejected.**

- Testing the new leader's own settings loses a write that completed before the change. The mutation `R13_replay_by_own_settings` shows that.
- No witnesses for plain writes would add a round trip to each.
- A fence after `config set` is not enough: a gateway can learn a later commit index from a read, without the settings.

**Cost.** Entry kind 19 and one more field of the control state, from cluster version 5 on. At version 4 the bug remains.

**Tests.** `SettingsScenario.DoesNotReplayPlainWriteThatOnlyOutdatedWitnessAccepted` and `.ReplaysPlainWriteThatCompletedBeforeChange`.

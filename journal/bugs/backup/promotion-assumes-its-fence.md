# A promotion serves without a fence

Found by model-labelled testers. In each case `standby promote` exited with 0, and both clusters sold the same item.

| Script | Cause | Fix besides the confirmation |
|---|---|---|
| `primary_without_archiver_serves_after_promotion` | The command only created the object `promotion` | |
| `promotion_at_copy_never_fences_primary` | No archiver reads a copy | |
| `archiver_cannot_fence_replaced_nodes` | Each thread had its own node addresses, and that of the fence never learned new ones. The threads for bases and an applier's jobs had the same fault | Sibling `AdminClient`s share their addresses |
| `promotion_by_root_does_not_fence` | The archiver could not read root's object. `archive renew` and `repartition` had the same fault | Root creates objects as the owner of `identity`, and the mere existence of `promotion` fences |
| `repeated_switchover_finishes_at_old_cut`, `switchover_after_unfence_loses_writes` | A repeat trusted an earlier fence. After [the first fix](promotion-loses-writes-or-stops-both-clusters.md), it waited for ever, one without `--planned` still trusted it, and the command's clock delayed the fence | |

**Fix.** [One sequence of steps](../../operations/standby.md#the-promotion) for every command. The standby serves only after an archiver's reply has confirmed the fence, or with `--primary-is-down`.

**Cost.** A failover after the primary's loss needs that option, and a primary below cluster version 5 or archivers of 0.4.0 cannot confirm. Each archiver makes one more GET per second, and one listing per 10 s.

**Tests.** `test_a_promotion_serves_only_with_a_confirmed_fence`, `test_a_repeated_switchover_fails_once_the_primary_was_unfenced`, `test_root_creates_objects_as_the_owner_of_the_archive`, and the script for replaced nodes.

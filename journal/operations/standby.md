# A standby cluster

## Problem

An [archive](continuous-backup.md) bounds what a disaster loses, but its restore of 3 TB takes hours. A second cluster must already have the records.

## Design

A standby is a restore that keeps running. It takes *cells* and not operations, since the effects of the log name tree nodes and list slots, which a restore renumbers.

**The role is a log entry.** Each shard has a role and an opaque *cursor* in its control state. The admin command `set_role` appends a `SetRole` entry with a new role, a new cursor and any effects,
if the shard still has the expected cursor and hashes ([CB12](../../docs/rules/core.md#roles)). That one compare-and-set loads cells, excludes delayed requests of killed appliers, promotes, and fences.
The nodes know nothing of archives.

| Stage in the cursor | The shard has | Left by |
|---|---|---|
| Claimed | Nothing, if the second test for records passes. The first precedes the claim, so that a wrong `--config` stops no cluster | `follow` |
| Loading | Some cells of one cut. An interrupted load starts again at that same cut, since a later one would not delete them | `follow` |
| Following | The cells of a cut, and possibly effects from after it | `promote` |
| Promoting | The same. Appliers exit | `promote` |
| Final | The last cut with its committed locks | `promote` |
| Promoted | The role primary | |

Effects are blind writes, so replaying them in order from the cursor's cut repairs any partial step, provided that the final cut is not before any of them. The promotion therefore chooses its cut only after it has taken every shard from the appliers, and stores it in the first shard.
The amounts of locks (T11) are the one effect that must not repeat. The command reads the fields at a marker, and writes their sums in the entry that sets the stage Final. No shard opens before all are final.

The cursor has each source shard's index at the cut, so that an erasure's pruning does not end the standby. Manifests count the gaps before them, so all parts stop at the same one without talking to each other.

**Fencing.** The promotion creates the object `promotion`, and each archiver that sees it gives all shards the role fenced. `Cut` entries name that role. A cut whose entries all do has every acknowledged write:
a write that ran precedes its shard's `SetRole` entry, and a transaction that completed has all of its votes before them, so the cut resolves it as committed.
That holds only while the fence does, so the cut must [follow the command's start](../bugs/backup/promotion-loses-writes-or-stops-both-clusters.md).

## The promotion

Testers found [seven ways](../bugs/backup/promotion-assumes-its-fence.md) past a fence that was only requested, or proved only for a first `--planned`. Every command now takes the same steps, and takes nothing about the primary from an earlier one.

| Step | It establishes | After a failure |
|---|---|---|
| Prepare | A cut is complete, down to its blocks and locks. An archiver replies to a request, with the leaders' commit indexes. For `--planned`, the standby reaches those | Nothing has changed |
| Fence | The object `promotion` exists, and a reply has the *digest* of the shards' fence ids. For `--planned`, a cut has that digest | Repeat, or unfence |
| Choose | No applier writes. The first shard stores the cut, its kind and the digest | Likewise |
| Finish | Every shard is Final | Likewise |
| Confirm | A new reply has the stored digest, so the fence has lasted. Then the shards open | `--primary-is-down` finishes |

A request has a nonce, which names its reply, so no clock and no numbering is trusted. The digest is of the set of ids, which a split keeps and an unfence changes.
An `unfence` between the last reply and the opening remains possible, since that command knows no archive. The archivers fence again within seconds.

| Option | Why not |
|---|---|
| A lease that the archivers renew | The primary would depend on the archive |
| Only a fenced cut as the confirmation | It needs every part, and a failover must work with one. It also cannot show before the fence that an archiver reads this URL |
| Fence first, and refuse at a timeout | The archiver may return later, and then neither cluster serves |
| Let a repeat choose another cut | The amounts of locks cannot be undone, and concurrent commands would need to hold all shards at once |

## Options

| Option | Why not |
|---|---|
| The role as a stored setting, as first designed | A cut cannot prove that no later leader has the old settings, so a switchover would need a second round after their enforcement. An operator's `config set` could also open a standby with half of a trade |
| A final manifest, after which no other may follow | It ends the old archive just when it should record what the standby lacks, and allows no drill |
| A cursor for each pair of a source and a target shard | One for each target suffices, since steps end at manifests |
| Let the appliers finish the promotion | It would depend on processes that may be down. The command repeats their last step itself |
| Reload at once after a gap | The standby is unpromotable meanwhile, so [that is an option](../bugs/backup/standby-stops-for-good.md) |
| Effects as base64 in the JSON arguments | Those are limited to 1 MiB, which one value can exceed. `AdminRequest` got a binary payload |
| `archive diff` | Two exports and `diff` do it. Not built |

| Unsound variant | Counterexample | Mutation |
|---|---|---|
| The standby expires records | It deletes one whose renewal is in transit | `CB12_expire_in_standby` |
| A replay ignores the role | A witness's record of a refused write enters a standby, or follows the fence | `CB12_replay_in_any_role` |
| Serve once the promotion is appended | A failover loses it, and then skips a complete write | `CB12_serve_before_promotion_commits` |
| No compare-and-set | A killed applier's delayed request overwrites newer cells | `CB12_ignore_expected_state` |
| A standby logs cuts | Its own archive would restore half of a trade | `CB12_close_cut_in_standby` |

## Reasons for the rules

- **CB12** A delayed request would overwrite newer cells. A standby may yet get the renewal of a record. A write that ran precedes the entry that ends the primary role, but one that follows a pending promotion would be skipped after its loss.
- **CB13** An applier could otherwise have written beyond the cut, and a client could see half of a trade.
- **CB14** That cut has every write that ran, and all votes of every complete transaction. An earlier fence may have been lifted.

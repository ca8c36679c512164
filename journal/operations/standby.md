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

## Options

| Option | Why not |
|---|---|
| The role as a stored setting, as first designed | A cut cannot prove that no later leader has the old settings, so a switchover would need a second round after their enforcement. An operator's `config set` could also open a standby with half of a trade |
| A final manifest, after which no other may follow | It ends the old archive just when it should record what the standby lacks, and allows no drill |
| A cursor for each pair of a source and a target shard | One for each target suffices, since steps end at manifests |
| Let the appliers finish the promotion | It would depend on processes that may be down. The command repeats their last step itself |
| Reload only the hashes of a gap | It needs a deletion of all cells of a range, and leaves the standby unpromotable meanwhile. Not built: the cluster is created again |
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

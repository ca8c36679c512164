# One replica's conflict aborted its node

## Found by

A model-labelled review, confirmed on real processes.

## Symptom

After a mistaken `shard vouch` for one shard, the node with the current disk aborted at every start. Its other shards lost their
only current replica.

## Cause

An invariant check on a leader's message that contradicted the committed log. A second leader in one term had the same effect.

## Fix

V12. The replica keeps its log, ignores that leader, and gives that node no vote. `status` names it, and `shard rebuild` discards
it.

## Failed attempts and wrong guesses

Stopping the replica altogether was planned. If the current disk wins an election instead, the replicas in conflict are the
majority, and the shard would stay down.

## Cost

A conflict was found only by entries, until [snapshots were compared too](../identity/snapshot-replaces-conflicting-log.md). A [reused term](../identity/false-vouch-reuses-term.md) still hides it.

## Test

`OldDiskTest.KeepsRunningWithLogThatFalseVouchContradicts`.

# A seed waited for ever for a clock that only an operator corrects

Found by model-labelled runs of seeds above 4,000: seed 6793, about one in 2,800.

**Symptom.** Keyed writes timed out for 60 s after all faults had ended.

**Cause.** The only founder restarted with a clock that was 33 minutes ahead. As the only node of its map, it ignored the later correction (X1).
The simulator had moved a shard to a spare node, which it does not add to the map, and that node needs both clocks to agree. On real nodes the same holds for a drained node, and `status` names the remedy.

**Fix.** The end of the faults applies that remedy, and restarts such a node. No check was changed.

**Test.** Seed 6793 at that commit.

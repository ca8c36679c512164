# A key of 0.1.0 is applied twice after three quick upgrades

**Symptom.** A gateway of 0.1.0 applied 20 keyed increments. The cluster then ran 0.2.0 and 0.3.3 for some seconds each, and was upgraded node by node.
After `status --check` had passed at cluster version 4, a new gateway applied all 20 again.

**Cause.** 0.3.3 converts the keys of a 0.2.0 cluster in the background, and only those that a checkpoint has stored. Its clients test the old record meanwhile.
Clients of 0.4.0 do not, and nothing in a directory of 0.3.3 says whether the search has finished. The gap was first estimated as the duration of a search. It is up to a checkpoint interval.

| Option | Result |
|---|---|
| Clients test the old record again | Puts an old format on the request path for good |
| Refuse keyed requests until a search has finished (I6) | Fails requests in a rolling upgrade, also those of old clients, which need no protection |
| A node reports the version once it has searched the shards that it leads | A restarted node leads none, so it reports at once |
| A node searches all of its replicas first | A move can bring an unsearched replica to a node that has reported |
| The map lists the shards that a leader has searched, and the version waits for all | Chosen. It refuses nothing, and the procedure upgrades clients only after the rise |

Only a cluster whose map has no `founding_disks` waits, since 0.1.0 has created it. In any other, only a restore can have added an old record, and it has converted that.
So an unavailable shard holds the version back only in the former.

**Since 0.5.0** the search [precedes every keyed request](mixed-operation-with-0.3.3.md). Before, a new client that started before the rise could still miss such a key.

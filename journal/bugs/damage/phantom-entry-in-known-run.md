# A changed size in a known entry added an entry to the log

One of about 15,000 simulator seeds failed with `committed index=620 has two contents`. It had no split, and its links changed single bits of entries.

The trace shows a repeated Append with the entries 618 and 619, of which the second was undecodable, to a follower that had received both before. The cause is inferred from that, and a unit test shows it.
A follower does not verify the entries that its log already has. So a smaller size of 619 went unnoticed, and the rest of that entry parsed as an entry from before cluster version 4, which has no checksum.
The follower appended it as 620 in the leader's term, and then took the real 620 for known.

| Option | Result |
|---|---|
| Verify the known entries too | Each repeated run costs its checksums again, and a leader's bad copy of an entry that the follower has would stop the entries behind it |
| Refuse an entry without a checksum after one that has any (the first fix) | A run is of one term, in which the cluster version only rises, so no valid run has that order |

That left a run's first entry. A size of `0x81 0x01` that loses its continuation bit is 1, and the rest of a binary value can parse as further entries. Seeds showed it, and a follower stored phantom entries.
So could any change of several bits at the start of a run.

## The cause: the bytes said whether they had a checksum

| Option | Result |
|---|---|
| Demand a checksum if the previous entry of the term has one | Misses the first run of a term or after a start, the history, and a catch-up from the WAL |
| Store the first index with a checksum for each log | Needs that index in snapshots, truncations, the archive and the Append that crosses it |
| Start the terms with checksums at a high number | Stateless, but every position in every request grows by 3 bytes, and the rise needs an election in each shard |
| Convert by the release in the peer's Hello | The Hello arrives on the other connection, so a node that was just replaced gets the wrong form |
| **Give every entry of a log a checksum, and convert at the edges** | Chosen. Verification has no exception left |

The edges are the WAL records of type 2, which only earlier releases write, and messages while the node's cluster version is below 4. The checksum is a function of the entry and its position, so all replicas add the same.
A sender announces version 4 on a link before its first checksum. A sender that has yet to learn it is refused, and repeats its entries. That refusal is not logged as a memory error, since every upgrade has some.
Below version 4, each Append costs a copy on both sides. That was not measured.

## A second loss, found by reading

A known entry whose size *grows* can cover the rest of the run. The follower then skipped it, stored nothing, and sent the plain reply (B7), which stands for the whole run: the leader counted a copy that did not exist.
A known entry may now be bad only if an intact one follows, whose checksum has its index and so proves the sizes. That costs the checksums of repeated entries.

The tests are `EntryChecksumScenario.FollowerRefusesFirstRunOfTermThatParsesWithoutChecksums` and `.FollowerRefusesKnownEntryWhoseSizeCoversNextEntry`.

# A changed size in a known entry added an entry to the log

One of about 15,000 simulator seeds failed with `committed index=620 has two contents`. It had no split, and its links changed single bits of entries.

The trace shows a repeated Append with the entries 618 and 619, of which the second was undecodable, to a follower that had received both before. The cause is inferred from that, and a unit test shows it.
A follower does not verify the entries that its log already has. So a smaller size of 619 went unnoticed, and the rest of that entry parsed as an entry from before cluster version 4, which has no checksum.
The follower appended it as 620 in the leader's term, and then took the real 620 for known.

| Option | Result |
|---|---|
| Verify the known entries too | Each repeated run costs its checksums again, and a leader's bad copy of an entry that the follower has would stop the entries behind it |
| Refuse an entry without a checksum after one that has any (chosen) | A run is of one term, in which the cluster version only rises, so no valid run has that order |

One case remains: a changed continuation bit in the size of a run's first entry, if all following bytes parse as entries without checksums.

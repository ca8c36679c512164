# Names of hosts and zones

## Problem

`tandemkv configure` split a line at every run of blanks and commas, and placement compared names as bytes. So
`zone-a` and `Zone-A` were two zones and the reported tolerance was false, a header became a node named `host`,
and `kv1,,2` had the zone `2`.

## Hosts file

`configure` runs once, so a refusal costs a minute, and a misread costs a shard when a zone fails. It normalizes what has
one meaning, and refuses the rest with the line number. Guessing the order of the columns from a header, or whether
`kv1 2` names a zone or a node count, was rejected for that reason. Zones are ASCII, which excludes dashes and blanks
that only look alike, without a Unicode library.

Of 113 generated variants of three files, as editors and spreadsheets save them, the first parser misread one kind:
it took a cell with `#N/A` for a comment.

## Configuration file

| Option | Result |
|---|---|
| Refuse two spellings when the file is read | A released cluster that has them could never start, since correcting a founder changes the placement hash |
| Normalize in the initial placement, and keep the old one for upgraded directories | Written first, and dropped. The initial placement also gives each shard's first voters and the hash in every node's greeting, so an empty node would have to know which kind of cluster it is about to join |
| Keep the initial placement exact, refuse two spellings in `cluster create`, and normalize in the move planner | Chosen. A released cluster opens unchanged, and the planner then moves its replicas apart |

# Repaired metadata makes every later start fail

Found by a model-labelled tester in version 0.2.0.

**How it showed.** Both copies of a table of metadata were damaged while the node ran. It logged the repair and was healthy, but
then refused its store as corrupt.

**Cause.** The repair added newer tables for the keys in use. A start also looks up the absent keys, and those lookups reached the
damaged table.

**Fix.** The repair writes every key that a start reads, and absent ones as deletions.

**Cost.** None.

**Test.** `WrongFilesScenario.RepairOfMetadataCoversEveryKeyThatStartReads`.

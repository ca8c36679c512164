# The support rollback skipped tagged keys, and its undo duplicated an item

The recipes name a player's other records `{player:42}:NAME`, but the documented command and `examples/support_rollback.py` selected only `player:42:`.
An item that had moved from `player:42` to a tagged record existed twice afterwards. Both now select the tagged prefix, and the program both prefixes.

The program's undo file had only the present records. `import` deletes nothing that its file lacks, so a record that the rollback had created stayed, with its item.
The file now has a line without fields for each record that only the backup has. A second backup and `restore` would be atomic, but would copy the whole cluster for one player.

Test: `test_support_rollback_and_its_undo_keep_one_item_among_tagged_keys` in `tests/examples/test_account_recipes.py`.

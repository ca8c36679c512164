# A notification omits the creation of an empty list

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/notification_omits_created_empty_list.py` shows it.

**Promise.** The changes of a notification are what the write did to the record (include/tandemkv/notification.h).

**How it showed.** One request changes a collection, deletes the record, and creates an empty list with `set_next_sequence_number`. Its notification, and its line of `tandemkv changes`, end with `delete_record`, although the record exists.

**Cause.** `Workspace::clear_record` deletes the request's own item cells after the marker of the deletion. `EffectDescriber` keeps those effects in `item_effects_` until the next header, and reports an empty list only if that buffer is empty (src/data/changes.cc, `add_field`). The same leftovers can produce a `remove_member` for a set that does not exist.

**Fix.** The describer ignores every deletion that follows the marker until the request writes again. A second deletion of the record in one request now has a marker too,
since its removals of the request's own members were reported for a set that no longer existed.

**Cost.** Two more effects for such a second deletion.

**Test.** `test_describes_changes_of_collections`.

# `import` and `restore --overwrite` deliver an old `PUBLISH` again

Found by a model-labelled tester of partitions.

**Symptom.** A message that was published with an idempotency key within 10 s before an `export` or `backup` reached a later subscriber once per `import` or `restore --overwrite`, after newer messages, and although its record had expired.

**Cause.** `PUBLISH` sets the record `tandemkv:redis:feed:N` for 10 s (src/gateway/channel_commands.cc). Exports and backups include it, since `is_internal_record` (src/common/keys.h) does not cover it, and `ChannelHub::handle_notification` (src/gateway/channel_hub.cc) takes every `Set` on it for a message. Existing files hold such records, so the loader has to skip them.

**Fix.** `restore` and `import` only delete such a record. Omitting it from new files would not have covered the existing ones.

**Cost.** None.

**Test.** `test_loading_publishes_no_message_again`, and `tests/reproductions/import_delivers_published_message_again.py`.

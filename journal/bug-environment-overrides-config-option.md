# `export` and `scan` read the cluster of `$TANDEMKV_CONFIG` although `--config` names another one

Found by a model-labelled tester of the operator's tools.

**Symptom.** With `TANDEMKV_CONFIG` set to a staging cluster, `export --config LIVE` and `scan --config LIVE` exited with 0 and printed the records of staging. By reading, `support_rollback.py --apply` then saves the wrong cluster's records before it rolls the right one back, and `export --config A | import --config B` copies the wrong cluster.

**Cause.** `scan` shares its `ConnectionOptions` with `delete-prefix` (src/cli/key_commands.cc:72 and 93), and `export` with `import` (src/cli/export_commands.cc:157). CLI11 also applies the environment to subcommands that were not selected (src/cli/command.cc:75), so the option of the later subcommand overwrites `config_path`.

**Test.** `tests/reproductions/environment_overrides_config_option.py`.

Open.

# `export` and `scan` read the cluster of `$TANDEMKV_CONFIG` although `--config` names another one

Found by a model-labelled tester of the operator's tools.

**Symptom.** With `TANDEMKV_CONFIG` set to a staging cluster, `export --config LIVE` and `scan --config LIVE` exited with 0 and printed the records of staging. By reading, `support_rollback.py --apply` then saves the wrong cluster's records before it rolls the right one back, and `export --config A | import --config B` copies the wrong cluster.

**Cause.** `scan` shares its `ConnectionOptions` with `delete-prefix`, and `export` with `import`. CLI11 also applies the environment to subcommands that were not selected, so the option of the later subcommand overwrites `config_path`.

**Fix.** `--config` stores its value only for the selected subcommand.

**Cost.** None.

**Tests.** `test_config_option_precedes_the_environment`, and `tests/reproductions/environment_overrides_config_option.py`.

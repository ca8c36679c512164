# An option with an empty value after `=` takes the next option for its value

Found by a model-labelled tester of the operator's tools.

**Symptom.** `restore FILE --key player:1 --prefix= --dry-run`, as from an unset shell variable, rolled the player back and exited with 0. `increment ... --idempotency-key= --timeout-ms=3000` ran with the key `--timeout-ms=3000`, so the next such command got `duplicate`.

**Cause.** CLI11 treats `--name=` as `--name`, and consumes the next argument, even an option. The checks for empty values (src/cli/restore_command.cc:280, src/cli/data_commands.cc:313) never see one, and src/cli/main.cc passes the arguments on unchanged.

**Test.** `tests/reproductions/empty_option_value_consumes_next_option.py`.

Open.

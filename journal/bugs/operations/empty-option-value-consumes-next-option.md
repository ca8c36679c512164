# An option with an empty value after `=` takes the next option for its value

Found by a model-labelled tester of the operator's tools.

**Symptom.** `restore FILE --key player:1 --prefix= --dry-run`, as from an unset shell variable, rolled the player back and exited with 0. `increment ... --idempotency-key= --timeout-ms=3000` ran with the key `--timeout-ms=3000`, so the next such command got `duplicate`.

**Cause.** CLI11 treats `--name=` as `--name`, and consumes the next argument, even an option. The checks for empty values never see one.

**Fix.** `parse_arguments` passes `--name=` as the name and an empty value. It follows the subcommands, and leaves alone the value of another option, and the words after `--` or of `execute`. An option without `=` still takes the next argument, as with `getopt`.

**Cost.** None.

**Tests.** `test_empty_value_does_not_consume_the_next_option` and `test_values_keep_their_text`, and `tests/reproductions/empty_option_value_consumes_next_option.py`.

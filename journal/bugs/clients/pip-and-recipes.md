# The `pip` commands and two recipes failed as written

Found by a model-labelled tester of the documentation.

**Symptom.** The wheel's build needed `make`, which the documented packages lack. Python had no `set_integer` or `add_operations`. The recipe for read, modify, write never ended on a new record, and the login lock was refused for a causal write on another shard.

**Cause.** CMake's default generator, and documents that omitted the absent version and the `{tag}`.

**Fix.** The build uses Ninja, Python has both functions, and the recipes name both conditions.

**Cost.** None.

**Tests.** `test_wheel_build_needs_no_make` and `test_request_has_every_documented_builder_function` in `tests/client/bindings/test_python_package.py`. `tests/reproductions/recipes_fail_as_written.py` follows the recipes.

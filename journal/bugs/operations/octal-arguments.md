# `node remove 010` removed node 8

Found by a model-labelled tester of limits and bad input.

**Cause.** CLI11 converts integers with base 0, so every integer option of `tandemkv` accepted octal and hexadecimal, and a 64-bit unsigned one accepted -1.

**Fix.** After all commands are registered, every integer option gets a transformation that accepts only decimal digits and removes leading zeros. A new option therefore cannot miss it,
unless it replaces its type name.

**Cost.** Hexadecimal arguments are refused.

**Test.** `test_integer_arguments_are_decimal` in `tests/backup/test_transfers.py`.

# `make faults` failed in a clean clone

Found by the lead model, when the scenarios `hung_reads` and `hung_wal` failed in a checkout that had only been built with `make`.

**Cause.** They preload `test_bin/libdisk_stall.so`. `make faults` built only the target `programs`, which leaves out everything under `tests/`.
CI runs both scenarios after a full build, so it never showed this.

**Fix.** `make faults` also builds `disk_stall`. It costs nothing.

**Test.** `tests/scripts/test_makefile.py`, which fails with the former Makefile. It compares the commands of a dry run with the libraries that the scenarios name, and builds nothing.

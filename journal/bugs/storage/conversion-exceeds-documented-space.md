# The conversion from 0.1.0 needs more than the documented space

Found by a model-labelled tester in version 0.2.0.

**How it showed.** A store of 53 MiB of JSON values needed 301 MiB, and the node exited although twice its size was free.

**Cause.** RocksDB compresses its blocks. The conversion wrote ordinary batches, which only a later merge compresses.

**Fix.** The conversion compresses its tables.

**Cost.** CPU time for LZ4, once.

**Test.** `RocksdbImportTest.CopyOfCompressibleValuesIsCompressed`.

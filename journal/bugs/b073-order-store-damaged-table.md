# A damaged table ended each gateway

Found by an independent test with disk and process faults. A read of one damaged block ended the store's holder, and then its successor.

**Cause.** Pebble's default `DataCorruption` handler is fatal.

**Fix.** The handler logs, and the read returns its error. Failed compactions are delayed. The new test also found a panic after a flip in a
table's version field, so new tables have a footer checksum.

**Cost and limits.** Tables that 9fe2ba7 wrote lack that checksum until they are compacted, so a start checks the version of each table.

**Tests.** The `.sst` cases of `TestDamagedFileUnbindsNoKey`, and `TestDamagedTableFooterOfFirstReleaseCausesNoPanic`.

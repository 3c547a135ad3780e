# The first trade file after a restart hung the gateway

Found by an independent test of the gateway. With 2,000 keys, a file of 2,000 sales used two minutes of CPU time and settled nothing.

**Cause.** Each cache miss read and decoded every key file.

**Fix.** Concurrent misses share one read of the keys or contacts, an unchanged directory is not read again, and a key that is used by name
needs no such read.

**Cost and limits.** A key file that is overwritten in place can go unnoticed for a minute.

**Tests.** `TestCacheMissesShareOneReadOfTheKeys`.

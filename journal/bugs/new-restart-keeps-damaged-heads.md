# A restart did not repair a damaged HEADS

**Found by** an independent test that flipped one bit of the file. After each of eight restarts, `replica backup` still refused it.

**Cause.** A starting replica wrote the file only if a peer had a later certificate. The replay of its own log usually left none.

**Fix.** After a failed read, the first peer's answer causes a warning and a write. **Cost.** None.

**Test.** `TestExchangeReplacesADamagedFileWithoutALaterHead`.

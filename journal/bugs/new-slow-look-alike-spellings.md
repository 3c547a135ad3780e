# Bulk issuance took three times the CPU time

**Found by** the script of B103, whose set-up exceeded its time limit after the fix of B96.

**Cause.** `ListHomoglyphSpellings` built up to 81 strings before it noticed that a number has more than 27 spellings, and then discarded them. The lookups were not the cost.

**Fix.** It counts the spellings first, and its tables are arrays. It returns the same spellings. Issuing 200,000 warrants on 12 replicas took 3.7 s of user time with `9fe2ba7`, 11.1 s before the fix and 4.4 s after it (one run each).

**Test.** `TestSpellingsPastTheLimitAreNotEnumerated`.

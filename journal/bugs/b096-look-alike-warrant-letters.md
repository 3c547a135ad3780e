# A warrant was issued again under look-alike letters

A review of the documented limits found that `CU-1` with a Cyrillic first letter was a second warrant, although a number is issued "once,
in any spelling".

Rules version 3 also records a number's skeleton, in which look-alike letters are Latin. The table is our own, because execution must not
change with the Unicode version, and the skeletons of UTS #39 would also equate `O` with `0`.

Earlier numbers exist only as hashes, so the ledger looks up the Cyrillic and Greek spellings of each new number: all if there are at most
27, otherwise one per script. An earlier number that mixes scripts among more letters, or has a rare look-alike, is still recognized only
in its own letters. Closing that needs another migration from the archive. Cost: up to 27 hashes and lookups per issued warrant
([measured later](new-slow-look-alike-spellings.md)).

A prototype without the limit of 27 found the number of the open test, but cannot be used. It hashes 729 spellings of `TOPEKA-1` (0.2 ms) and 78,732 of `ANTWERP-CATHODE-1`
(106 ms on a loaded machine), so one import would stall a ledger. The migration was not built: it needs a scan of every archived issuance, and would still miss pruned ones.

Tests: the ledger script `warrant_homoglyphs`, and `TestUpgradedLedgerIssuesNoOtherSpellingOfAWarrant`.
`TestEarlierWarrantInMixedScriptsIsNotIssuedAgain` is expected to fail.

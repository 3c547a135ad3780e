# A warrant was issued again under look-alike letters

A review of the documented limits found that `CU-1` with a Cyrillic first letter was a second warrant, although a number is issued "once,
in any spelling".

Rules version 3 also records a number's skeleton, in which look-alike letters are Latin. The table is our own, because execution must not
change with the Unicode version, and the skeletons of UTS #39 would also equate `O` with `0`.

Earlier numbers exist only as hashes, so the ledger looks up the Cyrillic and Greek spellings of each new number: all if there are at most
27, otherwise one per script. An earlier number that mixes scripts among more letters, or has a rare look-alike, is still recognized only
in its own letters. Closing that needs another migration from the archive. Cost: up to 27 hashes and lookups per issued warrant
([measured later](new-slow-look-alike-spellings.md)).

Tests: the ledger script `warrant_homoglyphs`, and `TestUpgradedLedgerIssuesNoOtherSpellingOfAWarrant`.
`TestEarlierWarrantInMixedScriptsIsNotIssuedAgain` is expected to fail.

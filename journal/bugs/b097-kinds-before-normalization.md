# Kinds from before the normalization do not merge (open)

A review of the documented limits found that a receipt issued as `Copper/a` by the first release does not merge with a newer `copper/A`.
The merge is refused and nothing is lost: `ApplyItem` compares kinds byte by byte.

No fix was attempted. `ApplyItem` has no rules version, and issuers repeat it to confirm a step, so an issuer on older rules would never
confirm such a merge. Issuers also keep their totals per spelling, which the merge would have to move. A fix needs a new item type that
every issuer of the inputs has announced.

Test: `TestSpellingsOfOneKindMerge`, expected to fail.

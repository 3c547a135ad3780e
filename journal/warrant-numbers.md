# Normalized warrant numbers

## Problem

`W-1`, `w-1`, `"W-1 "` and `W-1` with a zero-width space gave four receipts. The state held only 16 bytes of the hash of each number
as written, so an upgraded ledger cannot compute the normalized hashes from its state. The numbers are in the archive, which differs
between replicas and may be pruned.

## What protects a ledger until it has the normalized hashes

The first three options were rejected on paper and not built.

| Option | Result |
|---|---|
| Clients send the normalized number | Worse than before: a ledger that has `w-1` under the old rules issues `W-1` when the same file is imported again. |
| Look up the raw and the normalized hash in the old table | Catches `w-1` after `W-1`, but not `W-1` after `w-1`. Kept only as the fallback for accepted gaps. |
| Refuse to issue until the operator runs a command | Safe, but every upgrade stops issuance until someone reads the changelog. |
| The same refusal, but replicas migrate by themselves | Chosen. The operator is needed only if the archive has gaps. |

A migration request deletes the raw hash as it adds the normalized one. So the request proves itself and needs no signature: an
invented number matches no hash, and an omitted one stays in the old table, whose size is the exact gap count. My first plan was to scan
the archive. That is unnecessary, because a key of the old table starts with the archive index key of its block.

An idle ledger used to adopt new rules with its next request. If that was an issue, the block that raised the version would have refused
it. The leader now causes that block itself, and replicas answer an issue with a retryable error until the migration has ended.

Measured once, on 8 cores shared with other work (load average over 25): with 200,003 numbers, an issue sent when the last upgraded replica
was ready got its answer after 8.3 s. The rate is set by one request of 30,000 numbers per second.

## The normalization

It is NFKC and case folding from `x/text`, without invisible characters. Ledgers execute it, so it must not change. `x/text` selects
Unicode 15 or 17 by the Go version, so two builds of one commit could diverge on a new character. Characters outside Unicode 15
therefore become U+FFFD, and a test pins a digest of the results. ASCII ends in upper case, so a usual number is its own normalized
form, needs one hash, and needs no entry in the table of spellings.

Leading zeros of an all-digit number are ignored, because a spreadsheet drops them on saving, and no check of a single file can see that.
Look-alike letters of other scripts are not joined.

## Import

One `24.5` used to prove that the comma in `24,950` groups digits. It proves only that some row has a decimal point. A mark now counts as
grouping only if some value, such as `1,024.5`, has no other reading.

A file that is cut inside its last cell has all its cells. Only the missing line break shows the cut, and some programs never write that
line break. It is required only where the last column is one whose prefix would issue other metal.

## Downgraded replicas

Clearing a replica's support when it announces a lower version is not enough: the previous release announces nothing once its own latest
rules are in effect. Announcements now expire, and count only if they were repeated after the last replica joined.

# Forgeries under a real ID, and padded evidence

## Problem

A ledger kept one record per ID. A dishonest ledger exported 1 g under a real ID, and the real receipt was then `id_conflict` there, even
at its issuer. `require_confirmed` does not help: the forger names itself as the issuer and confirms its own export.

## Options

| Option | Result |
|---|---|
| Evict the forgery | Loses a `SAVED` record. A third ledger also cannot tell which of two confirmed states is forged. |
| Put the issuer in the ID | Existing IDs lack it. |
| Key each record by ID and a hash of kind and backing | 16 more bytes on a 26-byte tombstone, and unbounded records per ID. |
| A 56-bit hash inside the tombstone | Leaves 13 bits for the version, and 2^56 hashes are affordable. |
| First issuer and a 23-bit checksum inside the tombstone; later variants in a slot per first issuer | Chosen. Only this one was built. |

An honest issuer confirms one kind and backing per ID. So a later variant must be confirmed before it takes its first issuer's slot, which
bounds the slots and keeps the real one free. A checksum collision must name the real issuer, is never confirmed, and gains nothing
over an exact copy.

Records and tombstones keep their sizes. `BenchmarkWorkload -benchtime 100x`, with its blocks set to rules version 2, ran both builds at
the same time on a heavily loaded 8-core machine. Execution per transfer was 13.1, 13.0 and 11.8 µs before, and 13.2, 14.0 and 13.3 µs
after: 1 to 13% more, 2% between the medians. Allocation counts are equal. A quiet machine is needed for a better figure.

## What was not obvious

- The conflict rule also protected the ledger: two exports of one ID and version were evidence against it. Evidence now needs one
  variant. Ledgers on the first release apply the old rule, so a new slot waits until all that are not faulty have upgraded.
- A variant must always get the same slot. Otherwise a dishonest issuer replays an old version into an empty slot and has it exported
  again. An old tombstone has no variant, so its version stays as a lower limit when an arrival replaces it.
- I first expected the ledger's preference to answer reads. Two confirmed records with different issuers are symmetric at a third
  ledger, so the SDK asks the archives which one has a version 0.
- A forger can also invent that creation. Only the ID's preimage would decide then, and it contains the request ID, which gives access
  to a whole import or basket. Not built: the search reports a duplicate until the forger is faulty.

## Three lies under require_confirmed

The script `lies_under_require_confirmed` has each.

**A label omits the first of two colluders.** The second copy is no longer saved, because the issuer never confirms it. The omission is
unavoidable. If the first colluder is outside the registered path, no honest ledger sees any message of it, so the run equals one with a
single liar. If it is on the path, the second colluder could endorse it away legitimately, and only the `removed` set differs.

**A destination settles and returns a two-source order.** This still happens: one source shows `MOVED`, and the other restores its input.
Each issuer accepts only one of the two statements, so no honest ledger saves a second copy, and the pair is evidence. The
outputs of an order are at its destination, so even after a perfect atomic commit that ledger can withhold or steal any of them.
Agreement among the sources would therefore protect no owner, and would block orders while any source is down.

**Invented receipts stay in memory.** Those that name an honest issuer are no longer saved. Those that name the liar are saved and stay,
tainted. They cannot be deleted: a ledger that issues against an empty warehouse sends the same messages as one with a full warehouse,
so deleting them would delete real `SAVED` receipts. Moving them to disk is possible and is not built, because holdings and exposure
scan the table by slot, and spilled records have none.

## Padded evidence

Verification skipped key changes of known or later epochs and accepted hash links below the fork. A `Fault` message was stored
unverified. A ledger now admits only the result of `EncodeAccusation`, and verifies and trims a `Fault` during execution.
Trimming in the parser failed two tests: decoding was no longer canonical, and damaged evidence verified. Rejecting a padded `Fault`
would let a liar hide evidence from upgraded ledgers by submitting it padded to an old one. A statement of 4 MiB that the accused
itself certified is still forwarded whole, once per faulty ledger, because its hash covers every byte.

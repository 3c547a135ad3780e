# Checking client histories without the ledger's logic

## Problem

The five promises are about what clients see. A checker that calls `ApplyItem` or `Label.Join` would repeat their bugs,
and a plain register model is wrong for a receipt: the source legitimately shows `OUTGOING` for an unbounded time after
the destination has saved the transfer, and a refused order may or may not raise the version.

## Options

These were decided by reasoning; only the last was built.

- One Porcupine history for the network. It expresses atomicity directly, but thousands of concurrent orders make the
  search exponential.
- One history per ledger and receipt. It is small, but cannot see a stale `ACTIVE` at the source after `SAVED`.
- One history per receipt ID (chosen). The saved orders fix a chain of versions and controllers. The model's state is
  the version, and each answer maps to the range of versions in which it is right: one for `ACTIVE`, "until the receipt
  is back here" for `OUTGOING` and `MOVED`. A restoration is a write that never returns. Atomicity across receipts is
  checked apart, from outcomes and final reads.

A history of 20,553 saved orders and 243,415 reads took 6.0 s to check on a busy 8-core machine.

## What the load generator alone would miss

It runs the operations of a receipt in sequence, so its reads never overlap a write and linearizability is nearly
vacuous. Probes add reads at both ledgers during and just after one order in four, and a second spend after one in
sixteen. With a history, the final read also visits every ledger that a receipt reached, where a second live copy would be.

"Unrelated receipts keep moving" is checked without a latency limit, which would fail on a loaded test machine: of the
unrelated orders that start in the first half of a fault, most must finish before it ends.

## Evidence that it can fail

27 edits of a valid history each raise the expected promise. On real processes, rolling every replica back to an old
disk copy loses a saved transfer, and the run fails with violations.

## Mistakes

- The first version reported every receipt without a final `ACTIVE` read as lost. A run that was aborted during its
  final read then produced false violations. It now judges only the final reads that exist.
- Versions alone do not order `ACTIVE`, `OUTGOING` and `MOVED` of one version at one ledger, so that needs its own check.
- The fault tool counted every exit as a failure, including that of a forking ledger's replica that sees both certified
  headers and halts, as it must. Only that error, and only in a dishonest ledger, is now exempt.
- Two random runs aborted because a fault named the leader of a ledger that was wholly down. Replica 0 now stands in.

# A late first start and a recreated disk

## Problem

An operator who repeats `replica create` on a replacement machine gets a disk that looks new, although the replica has signed.
The first fix made every new disk recover if it saw a certificate (`identity.md`). A replica that was only late then counted as
a lost disk, and one real loss in that window halted the ledger. The simulator found that, and its fault rule was narrowed.

With the original rule restored, 15 of seeds 0 to 999 halted on the released code.

## Options

The two cases leave the same bytes on the disk, so no local rule can separate them. Only the last option was built.

| Option | Verdict |
|---|---|
| Recover only on a certificate with the replica's own vote | Unsafe. A certificate has three of four votes, and a prepare is in none (script `recreated_disk`). |
| No block until all four have started | A silent liar stops a new ledger. |
| A signed identifier per disk, relayed by peers | A liar could not make a false claim, but the proof needs verification across key epochs. |
| Peers sync one bit per replica; a new disk asks first and announces second | Chosen. The two phases replace the identifier. |

It costs one more round trip and three more syncs, once in a replica's life. The same 1,000 seeds pass.

## Why three answers

A replica that has signed is recorded by two peers. If one of them lies, or has lost its disk, the other still knows, so three
denials are safe in both cases. A recovering peer's answer counts, which is what removes the halt. Two denials would let the liar and
the peer that never heard of the replica outvote a slow recorder (script `recreated_disk_with_liar`).

## What remains

- A replica that starts after the first block waits while one peer is silent. Recovery had the same need.
- Before the first certificate, two denials suffice. That needs a liar and an honest peer that has seen neither a block nor the
  replica. Before, it was enough that two peers had seen no block.
- New: a recreated disk, a second lost disk and a liar, with a fourth replica that never heard from the first. Before, that halted.
  It is indistinguishable from the late start that must not halt.

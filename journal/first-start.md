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

- A replica that starts after the first block waits while one peer neither answers nor votes. Recovery had the same need.
- Before the first certificate, two denials suffice. We first claimed that signing twice then needs a liar. An independent check
  disproved it: 0, 1 and 2 commit a block, 0 and 1 are recreated without `--rejoin`, 2 is cut off and 3 starts for the first time.
  Replica 0 signs a second block 1, as it does in the release. The three cannot distinguish this from a new ledger.
- New: a recreated disk, a second lost disk and a liar, with a fourth replica that never heard from the first. Before, that halted.
  It is indistinguishable from the late start that must not halt.

## False records

Slow-link seed 601 halted: one inverted bit in a liar's status announced a join that had not happened. Another replica then
lost its disk, and the liar, restarted as an honest replica, could not get its third denial.

A temporary simulator that cut off replicas from their first start, and drew mostly disk faults, found three more causes.

| Cause | Change | Biased seeds that failed afterwards |
|---|---|---|
| | None | 5 of 1,500 |
| A corrupt status | The set of unjoined replicas travels with its complement | 9 of 7,000 |
| A recovery marked all peers as joined, although the replica's second process had cast the third vote | Only the signers are marked | measured with the next row |
| A liar voted, but never answered the late replica | That replica also asks for a block with its nonce | 1 of 14,000; 1 of 5,000 on slow links |

The complement stops corruption, not intent. A deliberate false announcement to one peer, and then a lost disk, gives the same
answers as a recreated disk whose second recorder lies that it is recovering. Joining on those answers could fork, so the ledger halts.
Letting the replica sign only as the leader would end that halt, but could fork with two lost disks and a liar; it was not built.

In the last two failures, full disks kept a key change's certificate off every honest disk. `key-change.md` has the fix.

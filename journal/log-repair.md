# Repairing a damaged log

## The problem

At b3ceb6e any damage in the last five segments discarded the log from there on, and the consensus state with it. The replica
then needed a new block from the three others. One flipped bit in each of three logs therefore halted a ledger for good, although
no replica had lost a vote. Separately, an unreadable `SYNCED` counted as position zero, so a truncated log looked complete.
Both were reproduced on real processes, by the tests in `internal/testkit/e2e/damage_test.go`.

## Which damage can cost a vote

Only the last state record and the block above the last commit are promises. A damaged region might have held either. So each
sync now repeats the state (about 27 bytes), and the state is kept if a commit and a state follow the last damage. Otherwise the
replica recovers as before. A log that only b3ceb6e has written has no repeated state, so damage in its last segment usually
still means recovery.

Considered, not built:

- Correct single bits from the CRC. It needs no peer, but does nothing for a lost sector.
- Keep the state, discard the blocks after the damage, and let consensus catch up. It is the least code, but three replicas could
  then discard a saved block that the lagging fourth never had.
- Use the existing backfill. It needs two peers, because no certificate covers index keys. With three damaged logs there is one.

The replay instead fetches the block from any peer and derives events and index keys by executing it. Below the snapshot nothing
can be executed, so such a gap still waits for two peers. Keeping the intact blocks after the damage matters there too: before,
three flips in one segment left its whole end with one holder.

Time from starting four replicas until all are ready, with 4 KiB zeroed in the middle of three logs (one run each, loaded machine):

| Log | Intact | Damaged |
|---|---|---|
| 28 KiB | 0.11 s | 1.14 s |
| 5 MB | 0.21 s | 0.44 s |

The 1.14 s matches one request timeout, probably of a request sent before the peer was listening.

## Forks

A replica under repair runs no consensus, and so had none of its fork checks. In `TestLogRepairHaltsAtAFork` it took the fork's snapshot
without an error, or reported the fork's block as a divergence. Each replayed block must now cite the previous header, and a snapshot
past the log's end waits until two peers have the log's last header. The requests are those of the backfill, so b3ceb6e answers them too.
Peers that have pruned that height cannot answer; after four requests the repair continues, or it would never end.

## SYNCED

Treating a bad checksum as damage is safe, but one flipped bit on two replicas with whole logs would then halt a ledger that used
to run. `SYNCED` now has two copies in different sectors of one page, written by one call. Only the loss of both means recovery.

## Failed syncs

Linux marks pages clean after a failed write-back. Dropping the cache with `fadvise` is only advice, so a start writes the bytes
after the synced position again. `memfs` now models this behavior; a real failing device needs root and was not tested.

## Wrong guesses

- A replica under repair cannot simply hold client watches as a starting one does. A replay resolves no watch, so a decided order
  would have been reported as unknown. It refuses them as unavailable.
- Replacing the placeholder `Core` after a repair lost its count of installed snapshots, which an existing scenario caught.
- `EINTR` was not only in the log: Pebble treats an interrupted `fdatasync` as a failure too.

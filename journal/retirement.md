# Retirement

## Problem

When one of ten ledgers was destroyed, 1,120 receipts of other issuers (27,943 t) could be neither recovered nor listed, and every
command that asks all ledgers waited for the dead one. [docs/retirement.md](../docs/retirement.md) has the design.

## What the model found

The rules were first checked in an executable model without replicas, signatures or pruning. Its first draft failed 11,380 of 15,000
random schedules, and the final one 0 of 300,000. Each failure is now a test in `internal/replica/ledger/retirement_test.go`.

| First draft | Failure | `TestRetirement...` |
|---|---|---|
| Collect before the seal | A delayed `Settle` then reaches only one issuer of a swap. | `IgnoresSettleThatArrivesAfterCollection` |
| Relay one issuer's copy of a `Settle` | It has only that issuer's items. | `CompletesSettleThatReachedOneIssuer` |
| Anyone may claim or reclaim | A party spends its input, claims only the swap, and gets both sides. | `DoesNotHalfApplyAClaim`, `RequestsNeedTheAuthority` |
| The new ID derives from the digest alone | A liar occupies it first. | `IDCannotBeOccupied` |
| `removed` lists the preimage's ledgers | The label omits earlier controllers. | `LabelNamesEarlierControllers` |
| Only drop the outbox | Decisions and relay records wait for good. | `LeavesNothingWaiting` |

## Decisions

**`Sealed` carries the retirement.** The model spread the retirement like evidence, and kept an early `Sealed` until it arrived. The
authority's signature verifies deterministically from the manifest, so the receiver can seal in the same step. That removes a state and a
resubmission loop. A retirement contains an ordinary declaration, so the first release's ledgers and clients still see the taint, and
earlier evidence against the ledger is kept.

**Finding preimages.** A registry has only digests. Three designs were weighed, and only the last was built:

1. Store each digest's holder and archive position in the registry. The search would follow the stranded receipts exactly, but every
   transfer would write a larger record, 20 million receipts would need about 9 more bytes each on four replicas, and digests of the first
   release would still need a scan.
2. Scan backwards until the quantity found equals the issuer's deficit. That needs a consistent cut, an unconfirmed copy hides an equal
   deficit, and one receipt that never moved makes it a full scan anyway.
3. Scan each archive once, filtered at the replica by sender and by the destination byte, without decoding a message. The command checks
   each page's digests against the registry and forgets the rest, so its memory follows the stranded receipts.

The search time therefore grows with the archives, which misses the goal that it should not. Order execution gained only three tests of
a bit set that is normally empty.

An issuer's own `Export` is in no archive, and the request has only the input's digest. One index lookup per receipt would decode a 4 MiB
frame each. The scan runs newest first instead, and sends a Bloom filter of the states that it still lacks with each page.

**Planning at the client.** Relaying every archived statement would put F's whole history into the issuers' logs again. The command
simulates the registries, and relays only what applies. Each such statement needs F's certificate from the archive that has it. Otherwise
a dishonest remaining ledger could invent a `SettleNotice`, and half-apply a `confirmed` order.

## What the tests found

- Random schedule 128: an `Export` to F that reached its issuer after the seal left a prepared `Settle`. The relay only expanded it, so the
  record stayed for good.
- Simulator seed 46: the relay of an *interrupted* run committed during the next run's scan. That scan read the archive before the relay and
  the registry after it, saw neither digest, and reported success with 12.5 t stranded. I had assumed that a registry's stranded part is
  fixed after the seals. A scan now ends by looking for a newer relay. The ledger-level schedules could not find this, because their
  interrupted requests never commit later.
- Simulator seeds 28 and 29 were the checker's fault: an owner spent a new receipt before the checker had read its `Reclaimed` event.
- On real processes, `reconcile` crashed on a receipt that the retired ledger had issued.
- A manual run showed that a running, honest F never learned of its retirement, and could go on saving orders. The command now tells it first.

After these fixes, 1,500 random schedules and 300 simulator seeds pass. All 15 planted bugs are caught: 11 by the ledger's tests, three by
the simulator and one by promisecheck.

## Speed

With 1 million stranded receipts at 30,000 transfers per second on 32 cores, three runs took 14.2, 14.2 and 12.6 s. The search alone took
6.4, 6.2 and 5.7 s at the start of the load, and 11.1, 12.7 and 8.2 s about 20 s later. So 20 s of history at the peak added 2.5 to 6.4 s,
much more than I had guessed for a filter that decodes nothing. It was not profiled. The suspects are the query budget of one certificate,
decoding compact frames, and reading one page at a time from two replicas. At that ratio design 3 does not serve years of history at the
peak rate. The next step would be a background list, per issuer and outside replicated state, of the archive position of each unconsumed
digest, which compaction could maintain.

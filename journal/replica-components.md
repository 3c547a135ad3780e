# Replica components and monotonic time

## Problem

At b3ceb6e `Replica` had 141 methods in 34 files, and any of them could change any field. Four redesigns (queries, admission,
checkpoints, archive) were about to edit it at once. It also received only wall time: timers guarded against a clock step with
`Abs()`, by shifting or resetting themselves, or not at all.

## The split

Each component owns its state, and takes the others as interfaces or functions in its `Config`. The plan named five packages. It
became more, because one job would otherwise have had two owners: `watch` (used by submits and by watches), `archive` and
`blockdata` (used by queries, detection and replay), `upgrade` (which had been inside detection) and `pacing`. The root keeps 862
lines against a goal of about 600; 244 of them are `Config`, `Host`, `Store` and `Status`.

These options were weighed on paper, and only the chosen ones were built:

- Time and halting. Passing `now` and returning errors everywhere is more explicit, but consensus calls back into execution
  without either. One small `eventloop.Loop` holds both.
- The decoded block. A type parameter on `consensus.Core` would be type-safe, and would spread through every message type.
  `Block.Decoded` is opaque to consensus and needs one type assertion.
- The end of a log repair replaces the `Core`. The components that use it are rebuilt with it, instead of reaching it through a
  forwarding layer. They hold no request or watch at that point.
- `query` takes the concrete `*ledger.Ledger`: an interface of the methods that it calls would not be small.

To check that behavior had not changed, the traces of `TestSeeds -print-trace` for seeds 1 to 16 were compared before and after the
split. All were identical, at 711 to 1,048 lines each. `TestSeeds -seeds 16` took 2.38, 2.37 and 2.25 s of user CPU before and 1.89,
1.86 and 2.39 s after, run alternately on a loaded machine. That rules out a large slowdown and nothing more.

## Monotonic time

Hosts pass a `clock.Reading` with both clocks. `time.Time` also carries both, but it chooses between them silently, and a simulator
cannot construct its monotonic part. With two integer types the compiler rejects a mix. `clock.Start` is far from zero, so that the
many timers whose zero value means "long ago" keep working.

Consensus still keeps its own elapsed time: it must not count a pause of its own process against the leader, and the monotonic
clock does count that. Gossip still numbers rounds by the wall clock, because replicas must agree on whose turn it is.

## A test that could not fail

The channel's test of retransmission after a clock correction had to move to the simulator, since a channel's timers no longer see
the wall clock. Its first version also passed with a monotonic clock that stepped: a pending delivery caused a view change, which
retransmits without a timer. The test now cuts the source's input, and fails with that planted bug.

## Cost

Three alternating runs of `measure -ledgers 10 -receipts 400000 -rate 10000 -seconds 12` on 8 cores, as root, before (`e090060`) and after (`fe7ec77`) the split and
the monotonic clock: 370, 359, 381 against 347, 377, 370 µs per transfer, and p99 209, 156, 164 against 158, 154, 160 ms. No operation failed.

# Disputes under backlog

## Problem

Honest ledgers disputed receipts: 113 refusals after a follower's restart on an overloaded machine, and 12 after a power loss. The rule
disputed a step after 3 s, unless the timer was late or some channel had delivered an older batch in the last 2 s.

The cause is that a live channel is often silent for longer. A first retransmission waits up to 4 s, and a view change or a restart takes
longer still. Meanwhile the other channels deliver the `Settle`s. The resolver relays only 4 steps a second, and none of a same-ledger transfer.
The two original runs kept no record of which channel was silent.

| Case | Old rule | Probe |
|---|---|---|
| Simulator: one channel delayed by 5 s; the issuer restarts and one source reconnects 5 s late; the source restarts for 40 s | a dispute in each | none |
| 5 ledgers as processes at 800/s: ledger 0 killed for 4 s, and ledger 4 for 12 s from just before its return (one run each) | 19 orders refused as disputed | 0 |

Killing one ledger alone, slowing the issuer's network, and delaying one channel by 5 s refused no order on real processes. A dispute
shows there only if its receipt is spent again before it clears.

## Options

- **Longer timers** delay every true dispute, and still guess.
- **A decision outside consensus**, from the replicas' queues. Followers cannot check the leader's queue, so one lying replica could cause disputes.
- **Channel clocks past the step's time.** An idle channel never advances, and clocks differ.
- **A probe of all ledgers** needs no knowledge of who owes the statement, but any ledger that is down delays every dispute.
- **Chosen: a probe of the one ledger that owes the statement.** Its reply follows the statement on the FIFO channel. A step that waits for
  another parked step must not decide for itself, so the digests that parked steps produce are flagged, and a dispute spreads from the first step.

Silence cannot be told from a lie, so the wait has limits. 60 s covers the restarts of 6 to 34 s that we had measured. The cost: a liar that
ignores the probe delays its dispute by 60 s, and one that also imitates a backlog by 5 minutes; before, the latter gained 60 s. The receipt
is unconfirmed meanwhile. An invented state whose `Export` reaches the issuer, or whose author replies, is disputed after 3 s as before.

## Why silence is not disputed after 3 s

The first `withheld_statement` script blocked the whole channel from the source to the issuer, and expected a dispute within 4 s. We looked for a
rule that passes it unchanged. None is compatible with "a lying replica causes no dispute":

- Execution is a function of the issuer's blocks. In that script they hold the destination's `Settle`, and then neither the source's channel nor a `Relay`.
- One lying leader of the issuer can build the same blocks while every ledger is honest and connected. It is replaced only after the censorship
  timeout. In `TestCensoringLeaderCausesNoDispute` the `Settle` stays parked for 4.6 s of block time. The leader may also date a block 5 s ahead.
- With the planted bug `dispute_on_silence`, which is the 3 s rule, that test gets a dispute.

| Option, none built | Why not |
|---|---|
| Dispute at 3 s if the source is seen to commit, by a head or a probe through another ledger | That holds under the censoring leader, and in `slow_channel`. A liar ignores the second probe too. |
| Dispute at 3 s if only the `Export` is missing and few steps are parked, since a `Relay` would have arrived | The leader censors the `Relay`. It also misses invented states, which are the case that matters. |
| The leader marks a block "my resolver got no answer", and followers check that | A ledger that answers only the followers causes a view change at will. |
| Dispute at 3 s if the source has acknowledged the probe without a reply | Sound, but a liar withholds the acknowledgement. |

More generally, a liar that invents a state and sends the issuer nothing looks like the honest source of `source_restart`, which loses power for 40 s
after a same-ledger transfer. Any timeout that spares that source also spares the liar.

So the scripts were wrong about the fault, not about the time. `withheld_statement` again expects its original output within 4 s, from a source that omits
the statement from its channel. `backlogged_issuer` again runs under the current rules with its original times and output, with the probe's reply
behind the backlog. The blocked channel is `silent_source`: no dispute at 60 s, and one at 64 s.

## Compatibility

The rule changes messages and writes, so it is rules version 1, raised by one trailing byte of a payload. A request would have cost each
new ledger a block. The flags are records of an existing table, because a new table changes the snapshot format. A rolling upgrade of 7 of 12
released replicas at 100 transfers/s failed no operation. The ledger with four new replicas adopted version 1, and the one with three did not.

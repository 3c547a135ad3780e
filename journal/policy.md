# Policies as ledger state

## Problem

With the old default, a dishonest source that was not the issuer got `SAVED` for two buyers of one version
(`TestOnlyRequireConfirmedPreventsSecondCopies` shows it). `require_confirmed` prevents that, but it was off by default, and fixed for
good in the manifest. With it on, each order for a dead issuer's receipts locks its inputs until the deadline.

## Where the policy lives

A manifest update would let the authority weaken a ledger's policy, and the first release rejects such an update. So the manifest keeps the
initial values, and the operator signs a request. The deadline alone does not stop a delayed request from reverting a later one within the
hour, so a request names the next policy version.

## Telling the other ledgers

The destination enforces its own policy. Others need it only for urgency and early rejection, so a stale copy is harmless.

| Option | Result |
|---|---|
| Announce to all ledgers in a ledger's first block | Built first. Two simulator tests failed. In `TestBacklogs/honest_leader/channels`, a ledger that was cut off before any order became unresponsive through the Announcement alone, and the backlog never drained. It also costs 3,120 messages at 40 ledgers. |
| Announce before the first message on a channel, and to all at a change | Chosen. A new network has no additional batch, and both tests pass unchanged. The cost is one bit test per message. |

The drawback of the second is that a peer that never sent anything has no known version. A merge that was declined to such a destination lost
the issuer's name, so the source now sends it the `Decline` in both forms.

The plan was to put the new reason into any message to a ledger that has announced version 2. That is unsafe for a `Return`: the first release
takes a statement that it cannot decode as evidence, so a dishonest receiver could get an honest author marked faulty at every ledger that has
not upgraded. Statements therefore keep the old reasons, and the decoder enforces it.

## Unresponsive issuers

Only the source can avoid locking an input, so it checks its own channel to the issuer. The destination checks too, for a partition that cuts
only it off. A channel becomes unresponsive only when it carries something, so the orders of the first 10 s still wait until their deadline.

## Measurements

These are single runs on 8 cores that other work kept at a load average of about 20. They show that it works, not what it costs.

- Standard workload, 40 ledgers, default policy, 40,000 receipts, 200 transfers/s for 15 s: p50 156 ms, p99 590 ms, no failed operation, no violation.
- On that network, `policy show` took 47 ms, `policy set` 51 ms and `status --min-age 0` 162 ms.
- With the issuer on the first release and two ledgers upgraded, a transfer after `policy set` was saved confirmed. With the issuer paused, the
  refusal named it. No ledger was accused. The first release's client cannot decode that refusal, and reported `expired` at the deadline.

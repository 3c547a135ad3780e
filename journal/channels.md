# Channels

## Problem

A message must be provable to a third party, applied once and in order, and survive one liar on each side. With 40 ledgers there are
1,560 channels, and each delivery costs a wake-up, 12 signature checks and its bytes in four logs. So the fixed cost and the number of
deliveries matter more than the cost per message.

## Proving old batches

The starting design commits to one running hash per channel. To prove the oldest batch under the latest header then takes one hash per
later batch, without bound after an outage. Options, compared on paper:

- Use the old header of that batch. It needs the archive and the old leaves, which a replica rebuilt from a snapshot lacks.
- A Merkle accumulator over batches. Bounded, but every delivery pays a logarithmic path.
- Chosen: five running hashes, each over every 64th value of the one below. A normal delivery pays one more hash. With a backlog of
  8,292 batches, the test bounds each path at 135 steps. A sender needs only its state and its last certificate.

A delivery with one short message among 40 ledgers has 728 bytes (`BenchmarkDelivery`).

## Hash links

A liar could evade head comparison by omitting links, so the receiver ignores batches whose header does not link to the previous one.
Unbounded links would make the first message on a long idle channel arbitrarily large, so they stop at 512. This deviates from the
starting design's unbroken chain; the trust model states the limit. The sender links to the block of the previous batch and not to the
last header that it sent, because it cannot know which replica's delivery was applied.

## Changes, each by itself

The counts are from the seeded models in `load_test.go`, so they do not vary between runs.

| Change | Before | After |
|---|---|---|
| Hold time grows from 100 to 400 ms with the send rate: deliveries/s, 40 ledgers, 30,000 transfers/s | 13,936 | 10,698 |
| The same at 5,000 transfers/s | 6,418 | 4,453 |
| The timeout follows the acknowledgement latency, and progress restarts it: retransmissions in 30 s at a 3 s round trip | 314 | 0 |
| The same: deliveries beyond those of the run without delay | +33% | 0% |
| One allocation for a delivery's lists: allocations per benchmark round of 1,560 deliveries | 18,041 | 14,305 |

The longer hold has a cost: confirmation comes later, and more `Settle` steps reach the issuer before their `Export` and are parked.

## Failures and wrong guesses

- A fixed 1 s timeout looked safe because only one delivery is retransmitted. But each late acknowledgement then looked like the
  retransmission's success, and made the sender repeat its window through two followers. Overload caused more load.
- Only the leader acknowledged at first. With a silent leader at the receiver, each batch needed a second retransmission to get its
  acknowledgement. A follower now acknowledges what it was sent directly.
- The window counted messages and the inbox limit counted whole deliveries. With a small window the links overflowed the inbox, and
  948 of 8,292 messages arrived in 6 s. The inbox limit now has room for proofs.
- The leader selects by arrival time and not by send time as designed, because a dishonest sender chooses its send times.

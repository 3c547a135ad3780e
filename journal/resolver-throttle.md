# The resolver under overload

Problem: with 80,000 transfers/s offered to 32 cores, throughput fell to 34,000/s. Honest steps stayed parked for over 0.8 s, and
160 resolvers read 900 MB/s of archive to examine them. The resolver limited steps per second, on the wrong assumption that a
search is cheap: overload also enlarges blocks, and each retry searches four times as many.

Two changes, made together and not measured apart:

- A step is not examined while the replica's inbox is backlogged, or while the channel that owes its digest is delivering older
  batches. A liar can imitate such a channel, so the delay ends after 10 s.
- Searches are charged in bytes, to separate budgets for first attempts, retries and each requesting ledger.

Rejected: ending a search at a byte limit, which would never find an old conflict; and one shared budget, which a liar's requests
or one deep retry would exhaust.

On a network that is not overloaded, the equivocation demo with 2,000 descendants still showed the taint in 252 ms (lying issuer)
and 213 ms (lying intermediate).

# The peak is sometimes slow

**Found by** timing commit `dcd5a10` against `9fe2ba7`. **Open; no fix was tried, and it has no expected failure.**

**Symptom.** In one of [three runs](../docs/performance.md#cost-of-the-wait-for-issuers), reads took up to eight times as long as in the others, and transfers over twice as long. An earlier run with 20 million receipts had a p50 of 2.1 s;
its repetition held a p99 below 0.8 s for 30 s. On a host that took half of the machine's CPU time, commit `10a3342` saved 5,400 transfers/s at 2,435 µs each, and `9fe2ba7` 17,300 at 843 µs, in one run each. No operation failed.

**Leads.** In a normal run, the busiest ledger's leader used 55% of a core, and the load generator 2.9 cores instead of 2.1. So the client may be the limit.

- Each sale has a goroutine per issuer, and `monitorSales` visits every waiting sale several times per poll.
- A sale that is unregistered after 100 ms starts an archive search at its issuer, which could prolong an overload.
- `ReadWindow` shrinks whenever reads are slow, also if the link is not the cause.

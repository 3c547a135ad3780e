# A fork at a compacted height stays unproven

- **Found by** an independent test of the core. **Open; no fix has been tried.**
- **Symptom.** Two ledgers each got one branch while the other was down. After one had compacted its archive, nobody was marked faulty.
- **Cause.** Compaction removes a delivery's certified header if a later delivery proves its messages. Gossip then has no header to compare at that height.
- **Test.** `TestCompactedDeliveryStillProvesAFork`, expected to fail.

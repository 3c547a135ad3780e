# A lying leader's replays used up an honest ledger's share of the disk reserve

- **Found by** a review of the fix of [B99](b099-splits-block-others.md). It was shown in a unit test.
- **Symptom.** During a shortage, a leader that logged old deliveries again got their sender's new ones dropped.
- **Cause.** Every logged byte was charged to the sender.
- **Fix.** Bytes other than new messages are counted per leader, and the two highest counts are omitted. Omitting all of them would let a dishonest sender pad without limit.
- **Cost.** A dishonest sender's padding is free under two leaders, until they are replaced for it.
- **Left,** by reading. A lying replica of the sender can put old batches in front of each new one, and so use up its own ledger's share until the shortage ends.
- **Test.** `TestOneLeadersReplaysUseNoQuota`.

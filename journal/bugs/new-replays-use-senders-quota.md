# A lying leader's replays used up an honest ledger's share of the disk reserve

- **Found by** a review of the fix of [B99](b099-splits-block-others.md). It was shown in a unit test.
- **Symptom.** During a shortage, a leader that logged old deliveries again got their sender's new ones dropped.
- **Cause.** Every logged byte was charged to the sender.
- **Fix.** Bytes other than new messages are counted per leader, and the two highest counts are omitted. Omitting all of them would let a dishonest sender pad without limit.
- **Cost.** A dishonest sender's padding is free under two leaders, until they are replaced for it.
- **Test.** `TestOneLeadersReplaysUseNoQuota`.

## A lying replica of the sender did the same

- **Found by** reading that fix, and shown in the simulator.
- **Symptom.** It put all old batches in front of each new one. Its ledger's deliveries were then dropped, and a transfer expired.
- **Cause.** Honest leaders logged a delivery as they had received it.
- **Failed attempt.** Commit `356a643` removed the batches and links that the receiver already had. The script of [B44](b044-fork-ends-feeds.md) then no longer got a
  forked ledger marked, in nine of nine runs, and did again with only that removal disabled. A delivery at known sequence numbers can be the only evidence of a fork. That is worse, so the commit was reverted.
- **Open.** `TestLyingReplicaCannotExhaustItsLedgersQuota` is expected to fail.

# An adoption ignored a later block that had only acknowledged messages (partly fixed)

**Found by** an independent test of `replica adopt` with too low a height. A saved sale was undone, and the channel from the other ledger stopped.

**Cause.** Only headers that delivered messages counted as known.

**Fix.** A replica also reports the highest header of an acknowledgement.

**Open.** That height is only in memory, and a restart recovers it from recent blocks alone. The start of reverted images needs a certificate, and does not use it.
Storing it in the channel's state would close the first gap. Neither has an expected-to-fail test.

**Test.** `TestAnswerCoversAHeaderThatOnlyAcknowledged`.

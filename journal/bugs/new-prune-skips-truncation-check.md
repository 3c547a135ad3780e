# `gateway prune` skipped the check for a truncated log

**Found by** an independent test of that check. If the command was the first to open a truncated log of `9fe2ba7`, the same key later signed a second order.

**Cause.** The check asks the ledgers, which the command does not connect to. It was skipped, and opening the store discarded the incomplete record.

**Fix.** The command refuses such a log until a gateway has checked it. **Cost.** That also holds after a harmless interrupted write.

**Test.** `TestLogThatEndsInsideBindingOfRecordedOrderIsRefused`.

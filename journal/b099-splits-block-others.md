# B99: one owner's splits kept all others from adding receipts

- **Found by** a review of the journal and the docs.
- **Symptom.** After splits into milligrams, every order that added that issuer's receipts was shed.
- **Cause.** One limit applied to all receipts.
- **Fix.** Receipts under 1 kg are limited at three quarters of the memory. Filling the rest takes a kilogram of real metal per 320 bytes.
- **Cost.** A quarter less room for small receipts.
- **Open.** The owner can still keep others from adding receipts under 1 kg. A ledger that is not yet faulty can still fill disks with invented statements. No fix for that
  was attempted: the statements look like an honest backlog, and a paused channel would also hold those that honest receipts need.
- **Tests.** `TestMilligramSplitsLeaveRoomForOtherReceipts`; `TestInventedStepsOfOneLedgerAreBounded` is expected to fail.

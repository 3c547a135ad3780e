# B99: one owner's splits kept all others from adding receipts

- **Found by** a review of the journal and the docs.
- **Symptom.** After splits into milligrams, every order that added that issuer's receipts was shed.
- **Cause.** One limit applied to all receipts.
- **Fix.** Receipts under 1 kg are limited at three quarters of the memory. Filling the rest takes a kilogram of real metal per 320 bytes.
- **Cost.** A quarter less room for small receipts.
- **Test.** `TestMilligramSplitsLeaveRoomForOtherReceipts`.
- **Left.** The owner can still keep others from adding receipts under 1 kg. Keys are free and anonymous, so its splits look like those of many owners.
  No admission rule can fix that. In one run, many customers of a gateway each split a lot once. In the other, one customer gives parts of its metal to as many keys, and splits each. The ledger gets the same
  requests under the same certificate, so it fills the memory in both or sheds honest splits in the first. A limit per original warrant only raises the metal needed. A fee or an identity per owner would be a new feature.
  `TestMilligramSplitsLeaveRoomForOtherSmallReceipts` is expected to fail.

## A ledger that was not yet faulty filled other ledgers' disks

- **Cause.** Deliveries were logged past the reserve, until the replicas exited.
- **Fix.** Replicas announce their free space with a shortage. While two are short, a sender's committed deliveries may total a sixteenth of the second lowest.
  Its further ones are dropped, and a leader that still logs them is replaced. The liar can then take about half of the reserve, and other ledgers' orders still finish.
- **Cost.** An honest sender is dropped too, after about 128 MiB in one shortage. It retransmits afterwards.
- **Test.** `TestDishonestLedgerCannotFillTheDiskReserve`.
- **Left.** The liar can still use a disk down to its reserve, and its parked steps are never deleted. `TestInventedStepsOfOneLedgerAreBounded` is expected to fail.
  A quota on disputed steps would cut off honest ledgers, since a liar can make a `fast` destination author any number of them. It would not stop the liar either: transfers of
  its own receipts fill the same disk, and an honest busy issuer sends the same bytes. To refute this, name a rule that separates those two senders.

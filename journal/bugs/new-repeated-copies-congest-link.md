# Repeated copies of local orders congested a link

**Found by** an independent test of [those copies](new-fast-sale-undone-by-retirement.md).

**Symptom.** While an issuer was paused, 600 transfers of receipts from large local baskets sent over 30 MiB to each replica of their destination. At 50 Mbit/s, unrelated orders took over 20 s.

**Cause.** A copy was repeated in each block while the order that carried it was open. Under `require_confirmed`, that is the whole outage.

**Fix.** Orders that await their issuers share one copy.

**Still open.** A fast destination on earlier rules gets the copies in each such block. It releases a pin when the receipt leaves, so a single copy could be pruned while a later sale needs it,
and a retirement would undo that sale. Holding the orders back would make them wait for their issuer. `TestFastDestinationOnEarlierRulesGetsOneCopyOfAnEarlierOrder` is expected to fail.

**Test.** `TestOrdersThatAwaitTheirIssuerShareOneCopyOfAnEarlierOrder`.

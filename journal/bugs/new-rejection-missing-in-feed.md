# A feed lacked the rejection of a swap

**Found by** an independent test of the gateway's feeds.

**Cause.** A source that is also the destination emits only the refusal, which feeds did not select.

**Fix.** A feed shows that refusal as `rejected`, if the block has the owner's request and no export of it. This also applies to earlier blocks.

**Test.** `TestFeedHasTheRejectionOfASourceThatIsTheDestination`.

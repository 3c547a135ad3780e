# B108: a late liar and a lost disk halt a ledger (no safe fix)

**Found by** the simulator; see [false records](../first-start.md#false-records).

**Symptom.** A replica tells one peer that it has joined, although it has not. Another replica then loses its disk. The ledger waits for `replica rebuild`.

**Cause.** That is two faulty replicas of four. The block that ends a recovery needs the votes of all three others, so a liar can halt that ledger by silence too, at any time.

**Why it stays.** The halt outlasts the lie, because the liar's unused disk then gets the same answers as a recreated disk that has signed: one peer with a record, and one that is recovering.
Joining on those answers can fork the ledger. A review proposed to vote for block 1 only once all four have joined. A liar passes that by telling all three peers, and its
disk then gets exactly the answers of a recreated one.

**Test.** `TestFalseJoinRecords` checks that such lies alone stop nothing, and that no honest replica signs twice if a disk is lost too.
`TestLateLiarAndLostDiskRecover` has the lie to all three, and is expected to fail.

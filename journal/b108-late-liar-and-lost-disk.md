# B108: a late liar and a lost disk halt a ledger (no safe fix)

**Found by** the simulator; see [false records](first-start.md#false-records).

**Symptom.** A replica tells one peer that it has joined, although it has not. Another replica then loses its disk. The ledger waits for `replica rebuild`.

**Cause.** That is two faulty replicas of four. The block that ends a recovery needs the votes of all three others, so a liar can halt that ledger by silence too, at any time.

**Why it stays.** The halt outlasts the lie, because the liar's unused disk then gets the same answers as a recreated disk that has signed: one peer with a record, and one that is recovering.
Joining on those answers can fork the ledger. Requiring all four replicas before block 1 would remove the case, but one silent liar could then stop a new ledger, which is a single fault.

**Test.** `TestFalseJoinRecords` checks that such lies alone stop nothing, and that no honest replica signs twice if a disk is lost too.

An [independent review](review-of-impossibility-arguments.md) has refuted at least a part of the argument that no fix is possible.

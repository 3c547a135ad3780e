# The independent check of locks, freezes and indivisible lots

## Problem

[Terms](terms.md) are security rules, and [the fixes under rules version 4](known-issues-under-v4.md) changed what a proof and an outcome claim. A model that wrote none of
that code read the rules, and then tried to spend a receipt without its signers. No attempt succeeded. The six finds are all in clients, and are fixed.

## Promises

All ran on real processes. "By hand" means devnets of 3 or 4 ledgers, with separate profiles or gateway tokens for the seller, the bank and the buyer.

| Promise | Attempt | Checked by |
|---|---|---|
| A dishonest controller or destination gets no bypass confirmed. | 21 forged orders: sales of locked and frozen receipts under false rules, an unfreeze, a split and a merge. Each kind went to an honest destination, and to the liar as a default and as a fast order. | `TestDishonestControllerBypassesNoTerms` |
| A lock has expired only if it has by every clock. | The controller's clock is 55 s ahead. | `TestIssuerDeclinesALockThatHasExpiredOnlyAtItsController` |
| Only the table's signers act. | The owner, the holder and a stranger try sales, splits, merges, locks, redemptions and cancellations, also through limited and read-only tokens. | By hand |
| A refused or cancelled order keeps the terms. | A holder's cancelled sale, and the declined sale above | By hand, and that test |
| A replaced key has no effect, and old proofs still verify. | An unfreeze and a reassignment are signed before the authority's or the operator's key is replaced. | By hand |
| A retirement copies the terms, and a whole receipt keeps its warrant. | Locked, frozen, merged and indivisible receipts, also after pruning and on data of `877c948` | By hand |
| Terms and suspensions survive a crash. | SIGKILL of all replicas, after 400,000 other issuances and pruning | By hand |
| An upgraded network has a notice period of 7 days, which cannot shrink. | A devnet of `877c948` with a replaced authority key | By hand |
| Each view shows the terms, under the agreed names, and users' text stays text. | `show`, `holdings`, `history`, both feeds, proofs, `exposure`, HTTP, a trade file and the signing screen. A reference had markup, a line feed and U+202E. | By hand; the console by its web tests |
| A trade proof needs its issuers' certificates. | They are removed from the file. | By hand |
| An undone fast order is `REFUSED`. | Its destination is destroyed while its issuer is down. The seller's profile has the proof. | By hand |

Both new tests fail if the issuer trusts the controller's check of the terms. Not tried on real processes: a dishonest issuer, two colluding ledgers, and terms under load.
The fixes of forgeries' histories were not checked again.

## Finds

| Find | Fix | Test |
|---|---|---|
| `freeze --owner` could not freeze a merged receipt if one issuer was down or retired. After the suspension, the owner could split it by issuer and sell the other issuers' metal. | The command makes that split itself, and freezes the parts. | `TestFreezeOfOwnerSeparatesTheMetalOfARetiredIssuer` |
| With a retired issuer, it stayed `PENDING` and said "repeat it" for good. | `REFUSED`, with `issuer_retired`. `SAVED` would tell a script that all is frozen. | The same |
| A holder's own split, merge or second lock was refused for lack of "the signature of its holder". | The text names the owner, or says that the holder must unlock first. | `TestLocks` |
| `"expires": ""` over HTTP made a lock without an expiry, which the owner cannot end. A blank freeze reference was accepted too. Only the command line refused these. | The wallet refuses both. | `TestEmptyExpiryIsRejected`, `TestBlankReferenceOfAFreezeIsRejected` |
| The signing screen called an item `lock` even if it also gave the receipt to another owner or ledger. Only the output's row showed that. | It is `transfer-and-lock`. | `TestLockThatAlsoTransfersIsNotShownAsALock` |
| `show` and the console said that the holder of a frozen receipt can sell it. | They say "once the freeze ends". | `TestLockOfAFrozenReceiptPromisesNoSale`, for `show` only |

These surprised the checker, but follow the design:

- A holder's transfer that only changes the ledger ends the lock. The manual now says so.
- In the first seconds of an issuer's outage a freeze waits and expires, so only the repeated `freeze --owner` splits.
- `order proof` of an undone fast order still writes the stored proof. It has `depends_on`, and `order status` says `REFUSED`.
- A history describes a reassignment and an unfreeze as a `transfer` whose output has no freeze.

A wrong guess: a clock step of 10 minutes seemed to hang an order. A ledger waits for a confirmation after a step of over a minute, as the manual says.

## Changed tests

| Test | Verdict | Evidence or repair |
|---|---|---|
| The simulators' order checker, with outputs per item | **Weaker.** The change is right for the issuer of a valid item, which cannot see the other items. But an honest destination could also settle an order with an invalid item, and that item's issuer could register it without outputs. | Both are violations again. `TestOnlyTheIssuerOfAValidItemMayApplyAnInvalidOrder` fails without that (run). |
| The same, for each input of a merge | As strict, with that repair | Each issuer is judged on all its own inputs, and an honest destination on the whole merge. The checker does not see a holder's sale after the expiry; the script `terms_dishonest_controller` does. |
| `proof_for_another_profile` | Stricter | An expected failure became a proof that must exist and verify. |
| `registered_outputs` | As strict | The expected counts gain the one new record, and no line is removed. That record is never released, which the journal states. |
| `promisecheck`'s exemption for pending fast orders | Stricter | It is gone. |
| `ledgersim`'s exemption | Stricter in runs without a liar | It needed a retirement, and now needs a dishonest ledger instead. It still covers every parked fast order of such a run, which is a known issue. |
| `congested_links/channels`, 9 baskets instead of 4 | As strict | With 4, only 754,427 bytes commit, below the test's own minimum of 1 MiB. With 9, it is 2,390,991 under the same limits (runs). |
| `test_upgrade.sh`: a cutover, and no old client | The behavior changed. | Old binaries must now fail with a clear error, and an old order file is refused. The loads and the recorded answers remain, and it adds crashes and a retirement. |
| The same: a redeemed receipt's expected state | Slightly weaker, accepted | It requires four more fields, taken from the old release's issuance. It no longer compares that one event's `description` and `owner_address`. |
| The same: up to two more loads before the compaction | As strict | They establish the precondition. All 12 directories must still be compacted before the answers are compared. |
| The same: `is_stopped` | Stricter | It waits for every thread. |

The verdicts on `test_upgrade.sh` come from reading. Nobody else has reviewed the repair of the order checker, which removes no check.

`TestFreezes` now also requires `"spent": true` for a receipt that its lock's holder sells during the freeze. The manual of `877c948` never shows `client.Owner`, so its new field needs no upgrade step.

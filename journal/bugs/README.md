# Bug notes

Each note has the cause of one bug and its fix, or why it was left. The open bugs are in the [known issues](../../docs/known-issues.md).

- [B1: a damaged replica file destroyed the backup](b001-backup-update-destroys-backup.md)
- [B2: an update from an older directory shortened the backup](b002-backup-update-loses-blocks.md)
- [B3: an update called a damaged backup verified](b003-backup-hides-damage.md)
- [B4: an old binary discarded an upgraded log](b004-old-binary-discards-log.md)
- [One flipped bit unbound idempotency keys](b005-order-store-lost-writes.md)
- [B6: retiring a running ledger undid saved orders](b006-retirement-drains.md)
- [B7: retiring a second ledger discarded the claims of the first](b007-claims-of-unfinished-runs.md)
- [B8: a refused order made later claims useless](b008-claim-after-refusal.md)
- [B9: a retirement gave one party both sides of a swap](b009-local-swap-half-applied.md)
- [B10: with pruning, a seal destroyed an OUTGOING receipt](b010-seal-keeps-exports.md)
- [B11: with pruning, a claimed swap was half-applied](b011-pruned-swap.md)
- [B12: a rebuild deleted intact archives](b012-rebuild-loses-history.md)
- [The proof of a saved swap was not found](b013-trade-proof-not-found.md)
- [The proof of a much-traded basket was "pruned"](b014-trade-proof-false-pruned.md)
- [A stored proof never verified](b015-surplus-signature.md)
- [The gateway answered SAVED without storing the proof](b016-saved-without-proof.md)
- [B17: two honest ledgers saved one receipt for two buyers](b017-returned-second-copy.md)
- [A refused trade settled when its file was sent again](b018-refused-trade-settles.md)
- [Trade files misread quantities](b019-trade-file-quantities.md)
- [A surplus cell changed a quantity](b020-surplus-cell.md)
- [A rewritten number issued a warrant twice](b021-rewritten-warrant-numbers.md)
- [A cut file issued a warrant to another owner](b022-truncated-owner.md)
- [Rows were dropped silently](b023-dropped-rows.md)
- [A file with reused trade numbers sold an earlier file's receipt](b024-reused-trade-numbers.md)
- [Two idempotency keys shared one order](b025-two-keys-one-order.md)
- [Trades of one receipt ran in the wrong order](b026-trade-order.md)
- [B27: a restarted retired ledger saved void orders](b027-missed-retirement.md)
- [A proof omitted a taint that the client knew](b028-proof-omits-known-taint.md)
- [The console opened the wrong copy](b029-console-opens-other-copy.md)
- [B30: `reconcile` believed one lying replica](b030-reconcile-believes-one-replica.md)
- [B31: `reconcile` called an honest receipt a duplicate or void](b031-reconcile-false-difference.md)
- [`ErrOverloaded` for an order that had an effect](b032-overloaded-after-effect.md)
- [An outcome was "pruned" during a history copy](b033-pruned-while-copying.md)
- [B34: after its own outage, a source blames a healthy ledger](b034-refusal-after-own-outage.md)
- [False statements in the console after a retirement or a lost quorum](b035-console-after-outages.md)
- [B36: one unsigned manifest exhausted the memory of replicas and clients](b036-manifest-memory.md)
- [B37: partial exports panicked an honest issuer](b037-prepared-settle-panic.md)
- [B38: a lying leader censored orders and evidence for good](b038-leader-censorship.md)
- [B39: oversized evidence suppressed all later evidence](b039-oversized-evidence.md)
- [B40: eight decoys hid a double export](b040-decoy-exports.md)
- [B41: a key change that auditors lacked hid lies and caused false challenges](b041-unknown-key-changes.md)
- [B42: a ledger that was down during a manifest change never learned of a fault](b042-fault-before-manifest.md)
- [B43: a liar got an honest ledger disputed](b043-early-arrival.md)
- [A forked ledger ended every owner's feed](b044-fork-ends-feeds.md)
- [B45: orders with one deadline expired in one unbounded block](b045-simultaneous-expiry.md)
- [B46: valid orders settled in a block above the frame limit](b046-block-budget.md)
- [B46: a block above the frame limit could not be transferred](b046-transfer-of-oversized-entries.md)
- [B47: one export cost hundreds of times its size](b047-export-amplification.md)
- [B48: confirmations of unrelated digests stalled a ledger](b048-confirm-reevaluation.md)
- [B49: a forger that announced no rules blocked the real receipt](b049-unannounced-forger.md)
- [B50: another ledger made a slow follower exit as diverged](b050-partial-check-divergence.md)
- [B51: pipelined splits bypassed the memory limit](b051-pipelined-splits.md)
- [B52: a second issuer's receipts cut an honest issuer off](b052-second-issuer.md)
- [B53: a participant's certified reads filled the disk reserve](b053-reads-fill-disk-reserve.md)
- [B54: waiting queries and queued deliveries held many times their quota](b054-retained-memory.md)
- [B55: one participant's large queries or invalid signatures delayed everyone](b055-one-participant-stalls-a-ledger.md)
- [B56: a lying leader blocked queries on a quiet ledger](b056-abandoned-proposal.md)
- [B57: one foreign replica's false time stopped an honest replica](b057-one-foreign-clock.md)
- [B58: a revoked authority key took a replica back](b058-revoked-authority-manifest.md)
- [B59: publishing from a restored profile cancelled a revocation](b059-restored-authority-profile.md)
- [A limited token read other owners' trades](b060-limited-token-reads-others.md)
- [A revoked token's open requests still acted](b061-revoked-token-acts.md)
- [B62: a participant could put a rejection into another owner's feed](b062-unsigned-feed-event.md)
- [A file with edited states verified](b063-shadowed-file-keys.md)
- [B64: a former controller that was down blocked a receipt](b064-former-controller-down.md)
- [B65: a basket could not be sold while a former controller was down](b065-basket-search-timeout.md)
- [B66: a feed with a backlog, or on a slow link, never advanced](b066-feed-livelock.md)
- [The first trade file after a restart hung the gateway](b067-key-cache-misses.md)
- [B68: anyone's proof exports stalled the owner's feed](b068-proofs-stall-feed.md)
- [B69: a bad sector stopped the replica after every start](b069-read-errors.md)
- [B70: a stalled archive volume stopped the votes](b070-stalled-archive-volume.md)
- [A log reader that exited or stalled stopped a service](b071-log-reader.md)
- [A gateway hung on a full or stalled disk](b072-gateway-hangs-on-disk.md)
- [A damaged table ended each gateway](b073-order-store-damaged-table.md)
- [A wide header exhausted the gateway's memory](b074-wide-header.md)
- [B75: an adoption waited for single replicas of other ledgers](b075-adoption-waits-for-one-replica.md)
- [B76: the rebuild on copies left the ledger halted](b076-rebuild-on-copies.md)
- [B77: a restore refused a kept archive](b077-restore-beside-archive.md)
- [B78: a retirement failed whenever a ledger pruned](b078-pruning-during-search.md)
- [B79: an import over 1 Mbit/s did not finish](b079-import-over-slow-uplink.md)
- [B80: while one issuer was down, the SDK shed other issuers' orders](b080-unrelated-route-shed.md)
- [B81: a waiting feed reader lost its cursor to pruning](b081-idle-cursor-pruned.md)
- [B82: no alert covered the archive volume](b082-missing-alerts.md)
- [`Close` ended a call with the wrong error](b083-close-error.md)
- [B83: an old leader kept the old rules past 10 minutes](b083-old-leader-keeps-rules.md)
- [B83: the old binary could not restore the rollback backup](b083-rollback-backup.md)
- [B84: a retirement undid a saved sale that nobody claimed](b084-sale-without-claim.md)
- [B85: history that only one replica had was never copied](b085-history-of-one-replica.md)
- [B86: reverted images and wrong commands undo saved orders (partly fixed)](b086-reverted-and-adopted-directories.md)
- [B87: the archive could not rebuild the state](b087-archive-cannot-be-replayed.md)
- [B88: damage to the last sync erased a vote unnoticed](b088-erased-last-sync.md)
- [B89: ledgers of b3ceb6e saved two copies by default](b089-upgraded-default-policy.md)
- [B90: an issuer escapes a challenge with an excuse](b090-challenge-excuses.md)
- [B91: auditors challenged honest ledgers that were down](b091-challenge-of-stopped-ledger.md)
- [B92: a read looked verified while the ledgers with the evidence were unreachable](b092-taint-of-unreachable-ledger.md)
- [B93: floods and large messages delay or prevent a mark](b093-late-marks.md)
- [B94: the command line signed a repeated sale with the first buyer's key](b094-repeated-sale.md)
- [B95: order files and `order status` omitted that a search was unverified](b095-unverified-search.md)
- [A warrant was issued again under look-alike letters](b096-look-alike-warrant-letters.md)
- [All tokens shared one set of idempotency keys](b096-shared-idempotency-keys.md)
- [B97: feeds omit some disputes (partly open)](b097-feed-omits-disputes.md)
- [Kinds from before the normalization do not merge (open)](b097-kinds-before-normalization.md)
- [B97: a reclaimed receipt's label and history are inexact (open)](b097-reclaimed-label-and-history.md)
- [B98: a dishonest ledger omits a colluder, or both settles and returns an order](b098-dishonest-destination.md)
- [B99: one owner's splits kept all others from adding receipts](b099-splits-block-others.md)
- [B100: three replaced replica keys can condemn an honest ledger](b100-replaced-replica-keys.md)
- [B101: challenge answers escaped a limit and a check](b101-challenge-answers.md)
- [B101: a subscription outlived its signature](b101-subscription-outlives-signature.md)
- [B102: a table panicked at 33.5 million records of one size](b102-full-size-class.md)
- [B103: a backlog drained very slowly](b103-burst-with-short-lifetimes.md)
- [B104: a leader on a slow host or uplink was not replaced](b104-leader-with-slow-uplink.md)
- [B105: halts of a ledger with mixed releases](b105-mixed-releases.md)
- [B106: an auditor's memory still grew after an hour](b106-auditor-memory.md)
- [B107: reads of a ledger that was down used up the limits for all ledgers](b107-reads-of-a-silent-ledger.md)
- [B108: a first start with clocks far ahead halted a ledger](b108-first-start-with-clocks-ahead.md)
- [B108: a forgotten key proof could halt a ledger](b108-forgotten-key-proof.md)
- [B108: a late liar and a lost disk halt a ledger (no safe fix)](b108-late-liar-and-lost-disk.md)
- [B108: links too slow for a locked block halted a ledger](b108-slow-links.md)
- [B109: an expired order ended as "pruned"](b109-expired-order-pruned.md)
- [One paused gateway blocks the others (open)](b109-paused-gateway.md)
- [B109: `/ready` was 200 while the index was rebuilt](b109-ready-while-indexing.md)
- [B110: the search of a retirement grows with the archives (partly fixed)](b110-retirement-search.md)
- [B111: observations that were never explained](b111-unexplained-observations.md)
- [B112: tests that failed now and then](b112-flaky-tests.md)
- [B113: fault tests changed without an independent check](b113-changed-tests.md)
- [B114: CI skipped most planted bugs](b114-skipped-planted-bugs.md)
- [B115: the manual contradicted itself (partly fixed)](b115-contradictions.md)
- [Checks that passed without checking](checks-that-could-not-check.md)
- [Inputs that become invalid while they wait](invalidated-inputs.md)
- [Links name a copy by its variant](links-to-one-copy.md)
- [One rule for warrant numbers in a wrong encoding](misdecoded-warrant-numbers.md)
- [A mistyped order ID is not shown as refused](mistyped-order-id.md)
- [Slow name servers](name-servers.md)
- [Replicas kept working for abandoned queries and watches](new-abandoned-queries.md)
- [Abandoned watches filled a client's quota](new-abandoned-watches.md)
- [Adoption took copies of one replica's lock for the last block](new-adoption-counts-copied-lock.md)
- [An adoption ignored a later block that had only acknowledged messages](new-adoption-ignores-acknowledgement.md)
- [An adopted ledger that lacked one replica's key stayed halted](new-adoption-with-lost-key.md)
- [A feed omitted taint alerts while only the controller answered](new-alert-needs-second-ledger.md)
- [An applied claim stopped later retirement runs](new-applied-claim-stops-later-runs.md)
- [Four more ways to hide a double export from the auditors](new-auditor-decoys.md)
- [A backdated export escaped a contradiction](new-backdated-second-export.md)
- [A backup could not replace lost snapshots](new-backup-cannot-replace-snapshots.md)
- [Backup and restore ignored a damaged HEADS](new-backup-ignores-damaged-heads.md)
- [A backup update kept an outdated HEADS](new-backup-keeps-outdated-heads.md)
- [A backup omitted other ledgers' key epochs](new-backup-omits-key-epochs.md)
- [A backup could take a replaced HEADS for a damaged one](new-backup-races-with-heads.md)
- [A later line overtook a waiting basket](new-basket-overtaken.md)
- [A file of baskets did not settle while a former controller was down](new-baskets-during-former-controller-outage.md)
- [Replaced disks dropped another ledger's latest certificate](new-certificate-after-replaced-disks.md)
- [A retirement ignored the proof of a sale to a remaining ledger](new-claim-of-pruned-fast-sale.md)
- [The console gave outdated rows a new time](new-console-dates-outdated-rows.md)
- [A contradiction raised no alert after an earlier dispute had ended](new-contradiction-without-alert.md)
- [`cursor=now` gets 503 while a ledger is down (open)](new-cursor-now-needs-all-ledgers.md)
- [Decoys still postponed the censorship timeout](new-decoys-after-view-change.md)
- [One dishonest ledger blocked every publication of a manifest](new-dishonest-ledger-blocks-publish.md)
- [A retirement's dry run listed receipts that had left](new-dry-run-lists-departed-receipt.md)
- [Empty archive lookups were taken as final](new-empty-archive-lookups.md)
- [An expired order stayed `PENDING` for short calls if its source prunes](new-expired-order-waits-for-pruned-source.md)
- [A search ignored `fail_fast`](new-fail-fast-search.md)
- [False digests slowed the history copy](new-false-digests-slow-history-copy.md)
- [A retirement undid a fast sale that was `SAVED` while its issuer was down](new-fast-sale-undone-by-retirement.md)
- [A feed's cursor skipped or repeated an event after an upgrade](new-feed-cursor-across-releases.md)
- [After a retirement, a feed had a gap without a marker](new-feed-hides-retired-ledger.md)
- [A key that is lost before the first start halted its ledger](new-first-start-with-lost-key.md)
- [`TestFindReceipts` failed under CPU load](new-flaky-find-receipts-test.md)
- [A forgery that moved between its forger and a fast ledger was never disputed](new-forgery-through-its-forger.md)
- [A fork at a compacted height stays unproven](new-fork-at-compacted-height.md)
- [A retirement reclaimed one input of an order that it held](new-held-order-loses-an-input.md)
- [A retirement that held receipts deleted its unused claims](new-held-run-deletes-claims.md)
- [Claims under `.tessera` were skipped silently](new-hidden-claims-skipped.md)
- [A key change or a decoy kept a holder from disputing its issuer](new-hidden-first-copy.md)
- [A history below the limit omitted events without saying so](new-history-counts-events-twice.md)
- [A history past 100,000 events lacked its newest ones](new-history-drops-newest-events.md)
- [A history mixed a real receipt with a forgery of the same ID and version](new-history-mixes-a-forgery.md)
- [After a retirement, a history mixed the two copies of a receipt](new-history-mixes-copies.md)
- [A participant's history replaced a real receipt's origin by a forgery](new-history-takes-a-forged-origin.md)
- [One impossible sale made shuffled baskets run in a wrong order](new-impossible-sale-disorders-baskets.md)
- [One header with a huge height turned off fork detection](new-inflated-height.md)
- [An interrupted first backup blocked its directory](new-interrupted-first-backup.md)
- [One lying replica of another ledger replaced leaders with invalid deliveries](new-invalid-deliveries-replace-a-leader.md)
- [A `SAVED` sale was `PENDING` again while its source lacked the `Settle`](new-lagging-source-makes-sale-pending.md)
- [The console named an earlier owner as the last one](new-last-owner-of-earlier-version.md)
- [A lying leader filled its followers' disks](new-leader-fills-disks.md)
- [A number whose letters an encoding had replaced acted twice](new-letters-lost-to-an-encoding.md)
- [One lying peer slowed a history copy, or multiplied its memory](new-liar-slows-history-copy.md)
- [Over a slow link, a listing delayed a gateway's sales](new-listing-delays-sales.md)
- [One token's listings expired another's cursors](new-listings-expire-other-cursors.md)
- [With a long archive, a retirement half-applied a swap](new-long-archive-half-applies-swap.md)
- [A trade file with a malformed list of receipts was partly executed](new-malformed-input-list-in-file.md)
- [An old directory passed for proven if its mark was overwritten in place](new-mark-overwritten-in-place.md)
- [One late Dispute made all of an honest issuer's receipts wait](new-missed-dispute-delays-real-receipts.md)
- [The documented move of a ledger omitted its archive volume](new-move-omits-archive.md)
- [An invented receipt that kept moving avoided its dispute](new-moving-forgery.md)
- [A retirement half-applied a swap of one issuer's metal](new-one-issuer-swap.md)
- [The new spreadsheet checks rejected ordinary files](new-ordinary-files-rejected.md)
- [One receipt at a ledger that was down blocked a list of endorsements](new-outage-blocks-endorsement-list.md)
- [An outage made issuances and endorsements REFUSED](new-outage-reported-as-refused.md)
- [One large Export let a liar block its own retirement](new-oversized-statement-blocks-retirement.md)
- [A ledger's own retirement inherited the previous block's work count](new-own-retirement-inherited-budget.md)
- [A parked `fast` resale was `SAVED`, and then `PENDING` again or undone](new-parked-sale-reported-as-saved.md)
- [An unconfirmed receipt of a retired issuer stopped pruning](new-pin-of-retired-issuer.md)
- [The gateway did not serve a proof that it had written to a file](new-proof-file-not-served.md)
- [`gateway prune` skipped the check for a truncated log](new-prune-skips-truncation-check.md)
- [A retirement lost the receipts whose records their issuer had pruned](new-pruned-preimages.md)
- [A ledger on rules version 2 pruned an OUTGOING receipt after the seal](new-pruning-after-the-seal.md)
- [A sale that a pruning issuer had never received was `SAVED`](new-pruning-issuer-accepts-unknown-sale.md)
- [Reads never finished if their answers needed over a second](new-reads-over-slow-link.md)
- [A replica was ready before it had copied one peer's history](new-ready-before-history-copy.md)
- [A feed gave access to other owners' reclaimed receipts](new-reclaim-reveals-holdings.md)
- [A rejected order made a retirement omit a receipt or half-apply a swap](new-rejected-order-corrupts-retirement.md)
- [A feed lacked the rejection of a swap](new-rejection-missing-in-feed.md)
- [A certified rejection was reported as expired](new-rejection-reported-as-expired.md)
- [Repeated copies of local orders congested a link](new-repeated-copies-congest-link.md)
- [A repeated response crashed a replica that copied history](new-repeated-history-response.md)
- [A lying leader's replays used up an honest ledger's share of the disk reserve](new-replays-use-senders-quota.md)
- [A retirement undid the resale of a receipt that the retired ledger had refused](new-resale-after-pruned-refusal.md)
- [An order was refused with `issuer_unresponsive` during its issuer's leader change](new-responsive-issuer-refused.md)
- [A restart did not repair a damaged HEADS](new-restart-keeps-damaged-heads.md)
- [A restarted replica of a retired ledger blocked a retirement](new-restarted-survivor-blocks-retirement.md)
- [A retirement failed after 64 unconfirmed round trips](new-retirement-scan-limit.md)
- [Retries used up the gateway's watches](new-retries-exhaust-watches.md)
- [A saved sale failed on every retry after its source was retired](new-retry-after-source-retired.md)
- [The retry of a settled order got 503 while a source was down](new-retry-needs-all-sources.md)
- [A trade that was entered again right after `REFUSED` was refused too](new-retry-signs-outgoing-state.md)
- [A revoked authority key kept a replica through a lower manifest version](new-revoked-key-lower-version.md)
- [The documented rollback to `b3ceb6e` lost history](new-rollback-after-compaction.md)
- [The previous release wrote to an upgraded order store](new-rollback-writes-to-order-store.md)
- [A shuffled round trip was rejected as a cycle](new-round-trip-rejected-as-cycle.md)
- [A `fast` sale back to one of two issuers was `SAVED` too early](new-sale-back-to-an-issuer.md)
- [Sales slowed the reads at an issuer with a paused replica](new-sale-suspects-healthy-replica.md)
- [A retirement did not hold an order whose sold input was not in transit](new-sale-without-transit-digest-not-held.md)
- [The salvage of a damaged segment hid a synced lock](new-salvage-hides-lock.md)
- [An outage turned a `SAVED` sale into a `PENDING` one](new-saved-sale-becomes-pending.md)
- [A command printed `SAVED` without a stored proof](new-saved-without-stored-proof.md)
- [`reconcile` and `exposure` failed over a slow link](new-scans-over-slow-link.md)
- [A seal made pending `fast` sales `SAVED`, and the retirement then undid them](new-seal-saves-pending-sale.md)
- [`Sealed` overtook deferred `Return`s](new-sealed-before-deferred-work.md)
- [A search did not report that a reclaim may be pruned](new-search-hides-pruned-reclaims.md)
- [A search missed reclaims beyond the history limit](new-search-misses-reclaims.md)
- [Retiring a second ledger discarded its own claims, and a hold](new-second-ledgers-claims.md)
- [The SDK shed for too long after an outage](new-shedding-after-outage.md)
- [Three more rewrites of a spreadsheet issued a warrant twice](new-shortened-warrant-numbers.md)
- [Orders were sent for 10 s to a ledger with two silent replicas](new-silent-quorum-loss.md)
- [After a late Dispute and a pause, an order waited for a stopped issuer until its deadline](new-single-issuer-check.md)
- [Bulk issuance took three times the CPU time](new-slow-look-alike-spellings.md)
- [The peak is slow on a slow host](new-slow-peak.md)
- [A snapshot from an old backup blocked a repair](new-snapshot-restore-from-old-backup.md)
- [A sole source could replace a delivery's proof](new-sole-source-replaces-proof.md)
- [A dishonest issuer destroyed another issuer's metal at an honest ledger](new-successor-omits-issuer.md)
- [One token can delay or exclude a gateway's other tokens (partly open)](new-token-takes-gateway-budget.md)
- [An interrupted write hid a synced lock](new-torn-commit-hides-lock.md)
- [A trade ran again after a spreadsheet had dropped the leading zeros of its `id`](new-trade-id-leading-zeros.md)
- [A cut trade file settled without its precondition](new-truncated-trade-precondition.md)
- [Retiring a second ledger dropped the claim for which the first retirement had stopped](new-unapplied-claim-dropped.md)
- [A `fast` sale of a confirmed receipt waited for its issuer](new-unendorsed-sale-waits-for-issuer.md)
- [A retirement ignored a true statement that it could not verify](new-unproven-statement-ignored.md)
- [A copy from before the upgrade passed for proven](new-unstamped-mark-restored.md)
- [The upgrade test could not start from release 9fe2ba7](new-upgrade-script-omits-seller.md)
- [Two keys shared an order if the first release had bound them for another desk](new-version1-key-of-other-desk.md)
- [A `PENDING` sale became `SAVED` when a retirement voided it](new-void-sale-becomes-saved.md)
- [Sales that waited for an issuer that was down took all of a gateway's slots](new-waiting-sales-take-all-slots.md)
- [Replaced keys of one ledger could get another disputed there](new-witness-under-replaced-keys.md)
- [A number such as 0108.1 acted twice after a spreadsheet had dropped its zero](new-zero-padded-decimal.md)
- [Behind a reverse proxy](reverse-proxies.md)
- [Users' text is escaped where it is shown](users-text.md)

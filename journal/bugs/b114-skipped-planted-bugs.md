# B114: CI skipped most planted bugs

**Found by** a review of the journal.

**Result.** CI installs strace. All planted-bug tests ran once, at `2b67cb9`, which takes about 45 minutes on 32 cores. Five failed, and none of them showed a bug in the system:

- Three substitutions no longer compiled: `input_matches_by_id_alone`, `input_digest` and `planned_origin`.
- `empty_backing_is_valid` is caught by a panic instead of a different output.
- `replayed_report_after_wipe` survived, also at `9fe2ba7`, because the missing mark is a second guard. The planted bug now removes both.

They pass after those repairs. CI still runs only the simulator's planted bugs, so the others must be run again on a release's final code.

## `prepared_settle_overflows` survived

**Cause.** Under rules version 3, labels [mark a local order's `Export` as a copy](new-fast-sale-undone-by-retirement.md), which issuers only archive. The test kit gave every forgery labels.
So issuers ignored the split that starts the lie `partial_exports`, and parked the rest. They also ignored every other forged local `Export` of the seeds and the ledger's random schedules.

**Fix.** `ForgeLocalExport` omits the labels. The random schedules keep them on half. No draw has changed, and all 12 planted bugs of `TestDishonestPlantedBugs` are caught, this one at seed 50.

**Test.** `TestPartialExportsApplyPastThePreparedSettleLimit` runs in CI, and fails without the fix.

## Second complete run

At `7b75f20`, all planted bugs were caught except `search_waits_for_earlier_controller`. A later fix had added a second guard to the search. The planted bug now removes both, and is caught.

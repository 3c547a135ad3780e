# B114: CI skipped most planted bugs

**Found by** a review of the journal.

**Result.** CI installs strace. All planted-bug tests ran once, at `2b67cb9`, which takes about 45 minutes on 32 cores. Five failed, and none of them showed a bug in the system:

- Three substitutions no longer compiled: `input_matches_by_id_alone`, `input_digest` and `planned_origin`.
- `empty_backing_is_valid` is caught by a panic instead of a different output.
- `replayed_report_after_wipe` survived, also at `9fe2ba7`, because the missing mark is a second guard. The planted bug now removes both.

They pass after those repairs. CI still runs only the simulator's planted bugs, so the others must be run again on a release's final code.

**Still open.** The planted bug `prepared_settle_overflows` survives its 300 seeds. They draw the lie `partial_exports` about 50 times, but no second `Export` of it finds the first one's record. The cause is not known.

# Claims under `.tessera` were skipped silently

**Found by** an independent test of the operator's tools. The seller got the metal of a claimed sale.

**Cause.** `--claim` skipped every entry whose name starts with a dot.

**Fix.** It reads hidden directories and files, and skips only a hidden file that is no claim. It prints how many claims it has. Other files in a hidden directory are now an error.

**Test.** `TestClaimsInHiddenEntriesAreLoaded`.

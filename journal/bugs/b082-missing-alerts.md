# B82: no alert covered the archive volume

**Found by** an independent test with ordinary faults.

**Symptom.** The archive volume filled without an alert, and `TesseraOverloaded` could not fire at the default scrape interval.

**Cause.** No metric measured that volume. A range of one minute holds one sample.

**Fix.** The metric `archive_free_bytes`, the alert `TesseraArchiveDiskFilling`, and a range of four minutes.

**Tests.** `TestAlertRulesCoverTheArchiveAndTheDefaultScrapeInterval`. Prometheus did not evaluate the rules.

**Cost.** None.

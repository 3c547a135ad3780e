# B93: floods and large messages delay or prevent a mark

**Found by** a review of the journal and the docs. **Open.**

B39 and B40 removed the cases in which a decoy hid another lie. These were not attempted:

- Evidence over 4 MiB cannot be submitted. It is now logged as an error. `TestEvidenceOfLargeExportsFitsInARequest` shows it, and is expected to fail.
- A liar's flood of suspects delays its own mark by about a second each, and a lagging feed slows all investigations.
- A silent liar is disputed after 1 to 5 minutes, and compacted links can leave a fork unproven.

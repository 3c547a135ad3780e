# An auditor's checkpoint

## Problem

An auditor kept no files, so each start read every archive again, at a duty cycle of 5%. Until that reached a receipt's first export, a second
one went unnoticed. The delay grew with the network's age.

## Options

| Option | Result |
|---|---|
| Limit the backfill by default | Not built. A liar would wait until the first export is older than the limit. |
| Keep the tables in Pebble | Not built. It adds two random reads and writes to each export. |
| Save the tables, and let the feeds continue from the saved heights | Not built. New blocks would wait for the whole outage to be read, and feeds that catch up at different rates break paths. |
| **Save the tables and the audited heights; the backfill reads the rest** | Chosen. An unfinished backfill continues too. |

A saved path lacks the moves of the outage, so its next live move would break it and cause a search of every archive. It therefore joins the backfill's
table at that move. Queued suspects, unread restorations and the latest challenges are saved as well, because rereading used to find them again.
The seed of `maphash` cannot be saved, so the tables now use SipHash.

## Measured

`BenchmarkCheckpoint`, 2 million receipts, a busy machine: 32 bytes per receipt, 0.14 s to encode and 0.92 s to load. No block is audited during either.
For 20 million receipts that extrapolates to 640 MB, 1.4 s and 9 s; it was not measured at that size. `--max-receipts` bounds all three.

On 4 ledgers at 2,000 transfers/s, one auditor was stopped and later killed. Its checkpoint had 41,921 claims and its last run read 105,966, together exactly
the 147,887 of the other auditor. Neither investigated a path, and after a restart of the whole devnet both read 0 claims.

A new auditor on an old network still reads all archives once, unless it is given a copy of another one's checkpoint.

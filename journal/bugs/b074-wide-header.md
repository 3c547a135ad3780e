# A wide header exhausted the gateway's memory

An independent test of the gateway crashed it with a trade file of 342 KB whose header ended in 16,000 empty columns. Every row was padded
to that width and kept.

Rows are no longer padded, and a trade keeps only its filled cells. A row is limited to 4 MiB, because the CSV reader itself needs 40 bytes
per separator. Reading stops after 20 invalid rows.

Test: `TestEmptyColumnsTakeNoMemoryPerRow`, which allocated 268 MB for 500 rows.

# Converts one line of tools/measure to the figures of one row of runs.csv.
[
  .transfers_per_second, .transfer_latency_ms.p50, .transfer_latency_ms.p99, .read_p99_ms, .merge_p99_ms,
  .max_schedule_lag_ms, .failed_operations, .cpu_us_per_transfer
]
| map(round)
| @csv

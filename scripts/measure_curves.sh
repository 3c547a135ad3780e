#!/usr/bin/env bash
# Usage: scripts/measure_curves.sh SEED SERIES...
# Prints rows of journal/curves/runs.csv. It needs bin/measure, bin/tessera and jq.
set -euo pipefail

seed=$1
launcher=(env)

# Arguments: the value of the current series, then flags of bin/measure.
measure_point() {
  "${launcher[@]}" bin/measure -receipts 2000000 -rate 30000 -seconds 10 -seed "$seed" "${@:2}" |
    jq -r --arg prefix "$series,$1,$seed" '[$prefix, ((.transfers_per_second, .transfer_latency_ms.p50, .transfer_latency_ms.p99,
      .read_p99_ms, .merge_p99_ms, .max_schedule_lag_ms, .failed_operations, .cpu_us_per_transfer) | round)] | join(",")' ||
    echo "$series,$1,$seed,failed"
}

for series in "${@:2}"; do
  case $series in
  rate) for rate in 10000 30000 50000 65000 80000; do measure_point $rate -rate $rate; done ;;
  ledgers) for count in 4 10 100; do measure_point $count -ledgers $count; done ;;
  issuers) for count in 3 10; do measure_point $count -rate 10000 -generate-flags "--issuers $count"; done ;;
  basket) measure_point 10 -rate 3000 -generate-flags '--basket-size 10' ;;
  confirmed) measure_point 1 -run-flags --confirmed ;;
  cores) (launcher=(taskset --cpu-list 0-7) && measure_point 8 -rate 10000) ;;
  *) echo "series is $series, expected rate, ledgers, issuers, basket, confirmed or cores" >&2 && exit 2 ;;
  esac
done

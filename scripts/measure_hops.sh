#!/usr/bin/env bash
# Measures transfers of receipts that have already made SETUP_HOP_COUNT hops. Each receipt first
# visits the ledgers in order, then moves at random. Prints the line of tools/measure with
# max_label_bytes added. Run it in the repository's root. It needs jq.
# Usage: scripts/measure_hops.sh LEDGER_COUNT SETUP_HOP_COUNT auto|manual SEED
set -euo pipefail
ledger_count=${1:?LEDGER_COUNT is missing}
setup_hop_count=${2:?SETUP_HOP_COUNT is missing}
endorse_policy=${3:?the endorsement policy is missing}
seed=${4:?SEED is missing}
receipt_count=2500
rate=5000
seconds=12
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT

# The load generator records the largest label's entry count. This build records its encoded size instead.
source_file=internal/loadgen/outcomes.go
grep -qF 'views[index].Label.Size()' $source_file
sed 's/views\[index\].Label.Size()/len(views[index].Label.AppendTo(nil))/' $source_file >"$work_directory/outcomes.go"
echo "{\"Replace\": {\"$source_file\": \"$work_directory/outcomes.go\"}}" >"$work_directory/overlay.json"
go build -overlay "$work_directory/overlay.json" -o "$work_directory/" ./cmd/tessera ./tools/measure

awk -v ledger_count="$ledger_count" -v setup_hop_count="$setup_hop_count" -v seed="$seed" \
  -v receipt_count=$receipt_count -v rate=$rate -v seconds=$seconds 'BEGIN {
  srand(seed)
  for (receipt = 0; receipt < receipt_count; receipt++) {
    ledger[receipt] = receipt % ledger_count
    printf "{\"op\":\"issue\",\"receipt\":%d,\"ledger\":%d,\"owner\":%d,", receipt, ledger[receipt], receipt
    print "\"commodity\":\"copper\",\"grade\":\"A\",\"quantity_g\":25000000}"
  }
  setup_count = setup_hop_count * receipt_count
  for (transfer = 0; transfer < setup_count + rate * seconds; transfer++) {
    receipt = transfer % receipt_count
    offset = transfer < ledger_count * receipt_count ? 1 : 1 + int(rand() * (ledger_count - 1))
    ledger[receipt] = (ledger[receipt] + offset) % ledger_count
    schedule = transfer < setup_count ? "" : sprintf("\"at_us\":%d,", (transfer - setup_count) * 1e6 / rate)
    printf "{%s\"op\":\"transfer\",\"receipts\":[%d],\"to_ledger\":%d,\"to_owner\":%d}\n", schedule, receipt, ledger[receipt], receipt
  }
}' >"$work_directory/trace.jsonl"

# The last --trace flag overrides the standard workload.
"$work_directory/measure" -binary "$work_directory/tessera" -ledgers "$ledger_count" -receipts 100000 -rate $rate -seconds $seconds \
  -devnet-flags "--endorse $endorse_policy" -run-flags "--trace $work_directory/trace.jsonl" \
  -report "$work_directory/report.json" >"$work_directory/summary.json"
jq --compact-output --slurp '.[0] + {receipts: .[1].live_receipt_count, max_label_bytes: .[1].max_label_entries}' \
  "$work_directory"/{summary,report}.json

#!/usr/bin/env bash
# Runs a load on ledgers 0 to 2 of the devnet in $TESSERA_DIR and kills them one after another, so that orders stay open in every phase.
# It leaves the clients' records in $TESSERA_DIR/history.jsonl, and a backup of replica 0/0 in $TESSERA_DIR/backup. It needs jq.
# Usage: scripts/kill_under_load.sh TESSERA_BINARY RECEIPT_COUNT RATE SECONDS
set -euo pipefail

binary=$(realpath "${1:?usage: scripts/kill_under_load.sh TESSERA_BINARY RECEIPT_COUNT RATE SECONDS}")
receipt_count=$2 rate=$3 seconds=$4
cd "$TESSERA_DIR"
"$binary" devnet status --json >status.json

# start_load NAME SEED RUN_FLAG [GENERATE_FLAG...] takes half of the receipts and of the rate.
start_load() {
  "$binary" bench generate --ledgers 3 --seed "$2" --receipts $((receipt_count / 2)) --rate $((rate / 2)) --seconds $((seconds + 10)) "${@:4}" >"$1.trace"
  "$binary" bench run --trace "$1.trace" --history "$1.history" --timeout 5s "$3" >"$1.log" 2>&1 &
}
has_orders() { [[ -e $1.history ]] && grep --quiet '"type":"order"' "$1.history"; }

start_load single 101 --confirmed=false
start_load basket 102 --confirmed --basket-size 2 --issuers 2
until has_orders single || has_orders basket; do
  [[ $(jobs -rp) ]]
  sleep 0.1
done
"$binary" replica backup --config replicas/0-0/replica.toml --output backup
sleep "$seconds"
for ledger in 0 2 1; do
  jq ".replicas[] | select(.ledger == $ledger) | .pid" status.json | xargs kill -KILL
  sleep 0.3
done
wait
"$binary" devnet down
cat single.history basket.history >history.jsonl
rm status.json {single,basket}.{trace,history,log}
grep --count '"outcome":"PENDING"' history.jsonl | xargs printf '%s orders are open\n'

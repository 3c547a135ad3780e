#!/usr/bin/env bash
# A clearing house's prompt date, on a temporary devnet of ten ledgers. Each step checks its result.
# It needs tessera on the PATH, jq and curl.
set -euo pipefail

ledger_count=10
lots_per_seller=1000
lots_per_trade=20
buyer_count=5
grades=(A B)
cents_per_lot=(24625000 24410050)
cents_per_buyer=60000000000
work_directory=$(mktemp -d)
log_path=$work_directory/progress.log
gateway_pid=

remove_network() {
  local exit_code=$?
  if ((exit_code != 0)) && [[ -f $log_path ]]; then tail -n 5 "$log_path" >&2; fi
  if [[ -n $gateway_pid ]]; then kill "$gateway_pid"; fi
  run_as network devnet down >/dev/null
  rm -rf "$work_directory"
}

# The profile "network" has the keys of the authority and of the operators. Every other party has its own.
run_as() {
  local profile=$1
  shift
  tessera --dir "$work_directory/$profile" --json "$@"
}

print_step() { printf '\n[%3d s] %s\n' "$SECONDS" "$1"; }

require_equal() {
  local name=$1 actual=$2 expected=$3
  if [[ $actual != "$expected" ]]; then
    echo "$name is '$actual', expected '$expected'" >&2
    exit 1
  fi
  echo "  $name: $actual"
}

require_saved() { require_equal "$1" "$(jq -r .outcome)" SAVED; }

# Runs a command that must exit with 3, and give the reason.
require_refused() {
  local reason=$1 output exit_code=0
  shift
  output=$("$@") || exit_code=$?
  require_equal "exit code and reason" "$exit_code $(jq -r '.reason | split(":")[0]' <<<"$output")" "3 $reason"
}

format_cents() { printf '%d.%02d' $(($1 / 100)) $(($1 % 100)); }

declare -A addresses
create_party() {
  local name=$1 public_key
  run_as "$name" manifest install "$work_directory/network/manifest.json" >/dev/null
  public_key=$(run_as "$name" certificate request | jq -r .public_key)
  run_as network certificate issue "$public_key" --name "$name" --role participant --output "$work_directory/$name.pem" >/dev/null
  run_as "$name" certificate install "$work_directory/$name.pem" >/dev/null
  addresses[$name]=$(run_as "$name" key create "$name" | jq -r .address)
}

list_ids() { run_as "$1" holdings --owner "$2" | jq -r --arg kind "$3" '.receipts[] | select(.kind == $kind) | .id'; }

sum_holdings() { run_as network holdings --owner "$1" | jq --arg kind "$2" '[.receipts[] | select(.kind == $kind) | .quantity | tonumber] | add // 0'; }

trap remove_network EXIT
print_step "Start $ledger_count ledgers, and register USD at ledger 0, a bank"
run_as network devnet up --ledgers $ledger_count --notice-period 2s --detach >/dev/null
run_as network kind register USD --decimals 2 --issuer 0 >/dev/null
for name in house bank; do create_party $name; done

print_step "Warehouses issue $((ledger_count * lots_per_seller)) lots, and their sellers lock them to the clearing house"
for ((ledger = 0; ledger < ledger_count; ledger++)); do
  seller=seller-$ledger
  create_party $seller
  {
    echo warrant,commodity,grade,quantity,unit,owner
    for ((lot = 0; lot < lots_per_seller; lot++)); do echo "LME-$ledger-$lot,copper,${grades[lot % 2]},25,t,${addresses[$seller]}"; done
  } | run_as network import - --ledger $ledger --indivisible 2>>"$log_path" >/dev/null
  mapfile -t ids < <(run_as $seller holdings --owner $seller | jq -r '.receipts[].id')
  run_as $seller lock "${ids[@]}" --holder "${addresses[house]}" --purpose delivery | require_saved "lock of $seller"
done
require_equal "lots locked to the house" "$(run_as house holdings --holder house | jq '.receipts | length')" $((ledger_count * lots_per_seller))

print_step "Buyers deposit USD in settlement accounts, which they and the clearing house can each sign for"
for ((index = 0; index < buyer_count; index++)); do
  buyer=buyer-$index
  create_party $buyer
  for profile in house $buyer; do
    account=$(run_as "$profile" account create "account-$index" --threshold 1 --member "${addresses[house]}" --member "${addresses[$buyer]}" 2>>"$log_path" | jq -r .address)
  done
  addresses[account-$index]=$account
  run_as network issue --ledger 0 --owner "$account" --kind USD --quantity 600,000,000.00 --warrant "DEPOSIT-$index" | require_saved "deposit of $buyer"
done

print_step "The clearing house settles one trade file, while a seller tries to move a locked lot"
trade_count=0
{
  echo id,op,kind,quantity,holder,from_owner,to_owner,to_ledger,pay_kind,pay_amount
  for ((round = 0; round < lots_per_seller / lots_per_trade; round++)); do
    for ((ledger = 0; ledger < ledger_count; ledger++)); do
      delivery="copper/${grades[round % 2]},$((25 * lots_per_trade))t,house,${addresses[seller-$ledger]},account-$(((round + ledger) % buyer_count)),$ledger"
      echo "prompt-$((++trade_count)),transfer,$delivery,USD,$(format_cents $((lots_per_trade * cents_per_lot[round % 2])))"
    done
  done
} >"$work_directory/trades.csv"
head -n 2 "$work_directory/trades.csv"
mkfifo "$work_directory/gateway.json"
tessera --dir "$work_directory/house" --json gateway --listen 127.0.0.1:0 >"$work_directory/gateway.json" 2>>"$log_path" &
gateway_pid=$!
gateway_url=$(jq -rn 'input.url' <"$work_directory/gateway.json")
settle_trade_file() {
  curl --silent --show-error --fail-with-body --header "Authorization: Bearer $(cat "$work_directory/house/gateway/token")" \
    --data-binary "@$work_directory/trades.csv" "${gateway_url%/}/v1/batch"
}
# The second attempt races with the allocation, so the lot is locked, in an open order or already sold.
mapfile -t ids < <(list_ids seller-3 seller-3 copper/B)
require_refused locked run_as seller-3 transfer "${ids[0]}" --to-ledger 4 --to-owner "${addresses[bank]}"
settle_trade_file >"$work_directory/results.jsonl" &
batch_pid=$!
attempt=$(run_as seller-3 transfer "${ids[1]}" --from-owner seller-3 --to-ledger 4 --to-owner "${addresses[bank]}" 2>/dev/null | jq -r .outcome || true)
require_equal "the seller's concurrent sale is saved" "$([[ $attempt == SAVED ]] && echo true || echo false)" false
wait $batch_pid
jq -c 'select(.outcome and .outcome != "SAVED")' "$work_directory/results.jsonl"
require_equal "saved trades" "$(jq '.summary.SAVED // empty' "$work_directory/results.jsonl")" $trade_count

print_step "The same file again settles nothing twice, and every party has what the file says"
require_equal "replayed trades" "$(settle_trade_file | jq -s 'map(select(.replayed)) | length')" $trade_count
require_equal "lots locked to the house" "$(run_as house holdings --holder house | jq '.receipts | length')" 0
cents_per_seller=$((lots_per_seller * (cents_per_lot[0] + cents_per_lot[1]) / 2))
for ((ledger = 0; ledger < ledger_count; ledger++)); do
  require_equal "cents of seller-$ledger" "$(sum_holdings "${addresses[seller-$ledger]}" USD)" $cents_per_seller
done
for ((index = 0; index < buyer_count; index++)); do
  account=${addresses[account-$index]}
  require_equal "cents of buyer-$index" "$(sum_holdings "$account" USD)" $((cents_per_buyer - cents_per_seller * ledger_count / buyer_count))
  for grade in "${grades[@]}"; do
    require_equal "mg of copper/$grade of buyer-$index" "$(sum_holdings "$account" "copper/$grade")" $((25000000000 * lots_per_seller * ledger_count / buyer_count / 2))
  done
done

print_step "A buyer pledges two lots to a bank, which enforces one pledge and releases the other"
mapfile -t ids < <(list_ids buyer-0 account-0 copper/A)
run_as buyer-0 lock "${ids[@]:0:2}" --holder "${addresses[bank]}" --purpose pledge | require_saved pledge
require_refused locked run_as buyer-0 transfer "${ids[0]}" --from-owner account-0 --to-owner buyer-0 --to-ledger 0
run_as bank transfer "${ids[0]}" --to-owner bank --to-ledger 0 | require_saved enforcement
run_as bank unlock "${ids[1]}" | require_saved release
require_equal "lots of the bank" "$(list_ids bank bank copper/A)" "${ids[0]}"
run_as buyer-0 transfer "${ids[1]}" --from-owner account-0 --to-owner buyer-0 --to-ledger 0 | require_saved "sale of the released lot"

print_step "The authority freezes a member"
run_as network freeze --owner "${addresses[seller-1]}" --reference "Default notice 7" | require_saved freeze
mapfile -t ids < <(list_ids seller-1 seller-1 USD)
require_refused frozen run_as seller-1 transfer "${ids[0]}" --to-ledger 0 --to-owner "${addresses[bank]}"
require_equal "frozen USD" "$(run_as seller-1 holdings --owner seller-1 | jq '[.receipts[] | select(.freeze) | .quantity | tonumber] | add')" $cents_per_seller

print_step "Another member loses its key, and recovers its holdings after the notice period"
rm "$work_directory/seller-2/keys/seller-2.key"
new_address=$(run_as seller-2 key create replacement | jq -r .address)
run_as network freeze --owner "${addresses[seller-2]}" --reference "Lost key" --deadline 10s >"$work_directory/freeze.json"
require_saved freeze <"$work_directory/freeze.json"
mapfile -t ids < <(jq -r '.receipts[].id' "$work_directory/freeze.json")
sleep 13 # A freeze starts at its order's deadline, and the notice period follows.
run_as network reassign "${ids[@]}" --to-owner "$new_address" | require_saved reassignment
require_equal "cents of the new key" "$(sum_holdings "$new_address" USD)" $cents_per_seller
run_as seller-2 transfer --kind USD --quantity 1000.00 --from-owner replacement --to-owner "${addresses[bank]}" --to-ledger 0 | require_saved "payment with the new key"

print_step "Reconcile"
tessera --dir "$work_directory/network" reconcile
require_equal differences "$(run_as network reconcile | jq .difference_count)" 0

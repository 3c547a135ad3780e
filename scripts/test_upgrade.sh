#!/usr/bin/env bash
# Upgrades a devnet of an earlier release under load, as docs/upgrading.md says, and checks all that the release stored.
# It needs jq and curl. After a failure it keeps its work directory.
# Usage: [RATE=500] [LOAD_SECONDS=120] [SCHEDULE=by_ledger|by_index] scripts/test_upgrade.sh OLD_BINARY NEW_BINARY
set -euo pipefail

usage="usage: scripts/test_upgrade.sh OLD_BINARY NEW_BINARY"
old_binary=$(realpath "${1:?$usage}")
new_binary=$(realpath "${2:?$usage}")
rate=${RATE:-500}
load_seconds=${LOAD_SECONDS:-120}
schedule=${SCHEDULE:-by_ledger}
wait_timeout_seconds=120
faulty_ledger=3
# With SCHEDULE=by_ledger, each combination of old and new replicas runs under load for this long.
mixed_version_seconds=2
work_directory=$(mktemp -d)
cd "$work_directory"
export TESSERA_DIR=$work_directory/profile

stop_processes() {
  local exit_code=$?
  jobs -p | xargs -r kill 2>/dev/null || true
  "$new_binary" devnet down
  if ((exit_code == 0)); then rm -rf "$work_directory"; else echo "FAILED; see $work_directory/commands.log" >&3; fi
}
trap stop_processes EXIT
exec 3>&1 >commands.log 2>&1
set -x

report_step() { echo "${SECONDS}s: $*" >&3; }
wait_until() {
  local deadline=$((SECONDS + wait_timeout_seconds))
  until "$@"; do
    ((SECONDS < deadline))
    sleep 0.2
  done
}
check_json() { "${@:2}" --json | jq --exit-status "$1"; }
get_replica_field() { "$new_binary" devnet status --json | jq -r ".replicas[] | select(.ledger == $1 and .replica == $2) | .$3"; }
is_stopped() { [[ ! -e /proc/$1/exe ]]; }
stop_process() {
  kill "-$1" "$2"
  wait_until is_stopped "$2"
}
get_endpoint() { curl --silent --fail "http://$(get_replica_field "$1" "$2" monitor_address)/$3"; }
start_replica() {
  "$new_binary" devnet up --detach
  wait_until get_endpoint "$1" "$2" ready
}
has_latest_rules() {
  get_endpoint "$1" 0 metrics |
    awk '/^tessera_rules_version/ { current = $2 } /^tessera_supported_rules_version/ { latest = $2 } END { exit !(latest && current == latest) }'
}
is_compacted() { [[ ! -e $1/00000000000000000001.log ]] && compgen -G "$1/archive/00000000000000000001_*.archive"; }

# start_load BINARY SEED RECEIPT_COUNT SECONDS uses all ledgers but the faulty one.
start_load() {
  "$1" bench generate --ledgers $faulty_ledger --seed "$2" --receipts "$3" --seconds "$4" --rate "$rate" >"trace-$2.jsonl"
  "$1" bench run --trace "trace-$2.jsonl" --history "history-$2.jsonl" --probes --json >"report-$2.json" 2>"load-$2.log" &
}
check_load() {
  jq --exit-status '.failed_operations == 0' "report-$1.json"
  "$new_binary" check "history-$1.jsonl" >"check-$1.log"
  report_step "$2: $(jq -c '{transfers_per_second, transfer_latency_ms}' "report-$1.json")"
  cat "check-$1.log" >&3
}

start_gateway() {
  "$1" gateway --listen 127.0.0.1:0 >"$2" 2>&1 &
  gateway_pid=$!
  wait_until grep -q 'http://127' "$2"
  gateway_url=$(grep -om1 'http://127[0-9.:]*[0-9]' "$2")
}
post_order() {
  curl --silent --fail-with-body --header "Authorization: Bearer $(<profile/gateway/token)" --header "Idempotency-Key: $2" \
    --data "$3" "$gateway_url/v1/$1" | jq -c '{outcome, order_id, id: .receipts[0].id, version: .receipts[0].version}'
}
# Release b3ceb6e rejects from_owner, and later ones require it. A repeated idempotency key needs the same body.
seller_fields='{}'
if [[ $("$old_binary" transfer --help) == *--from-owner* ]]; then seller_fields='{from_owner: "alice"}'; fi
post_orders() {
  for index in $(seq 20); do
    issued=$(post_order issue "issue-$index" '{"ledger": 0, "owner": "alice", "kind": "zinc/A", "quantity": "1t", "warrant": "G-'"$index"'"}')
    echo "$issued"
    post_order transfer "trade-$index" "$(jq -c '{receipts: [.id], to_ledger: 1, to_owner: "bob"} + '"$seller_fields" <<<"$issued")"
  done
}

issue_copper() { "$1" issue --ledger "$2" --warrant "$3" --owner alice --kind copper/A --quantity 25t "${@:4}"; }
print_answers() {
  for id in $receipt_ids; do
    "$1" show "$id" --json
    "$1" history "$id" --json
  done
  "$1" order status "$order_id" --json
  "$1" order show order.json --json
  "$1" proof verify proof.json --json
  "$1" evidence verify evidence.json --json
}
# A later release may add fields to an answer, but must keep every value and the length of every array.
check_answers() {
  print_answers "$1" >answers.json
  jq --null-input --exit-status --slurpfile expected expected.json --slurpfile actual answers.json '
    def summarize: if type == "array" then length else . end;
    [$expected | paths(type != "object") as $path | select((getpath($path) | summarize) != ($actual | getpath($path) | summarize)) | $path]
    | debug | length == 0'
}

# upgrade_replica LEDGER INDEX crashes one replica of each ledger, at another stage of its upgrade.
upgrade_replica() {
  if (($1 == $2)); then signal=KILL; else signal=TERM; fi
  stop_process $signal "$(get_replica_field "$1" "$2" pid)"
  start_replica "$1" "$2"
}
finish_upgrade() {
  wait_until has_latest_rules "$1"
  stop_process KILL "$(get_replica_field "$1" 3 pid)"
  start_replica "$1" 3
  "$new_binary" policy set --ledger "$1" --require-confirmed
  "$new_binary" ledger migrate-warrants --ledger "$1"
}
# upgrade_by_ledger runs ledgers on the new rules beside ledgers of the old release.
upgrade_by_ledger() {
  for ledger in 0 1 2 3; do
    for replica in 0 1 2 3; do
      upgrade_replica $ledger $replica
      sleep $mixed_version_seconds
    done
    if ((ledger != faulty_ledger)); then finish_upgrade $ledger; fi
  done
}
# upgrade_by_index runs all ledgers with mixed releases at once, and restarts replicas without a pause.
upgrade_by_index() {
  for replica in 0 1 2 3; do
    for ledger in 0 1 2 3; do upgrade_replica $ledger $replica; done
  done
  for ledger in 0 1 2; do finish_upgrade $ledger; done
}

"$old_binary" devnet up --ledgers 4 --detach
for owner in alice bob; do "$old_binary" key create $owner; done
moved=$(issue_copper "$old_binary" 0 "w 1" --quiet)
swapped=$(issue_copper "$old_binary" 2 W2 --quiet)
tainted=$(issue_copper "$old_binary" $faulty_ledger W3 --quiet)
redeemed=$(issue_copper "$old_binary" 0 W4 --quiet)
merged=$("$old_binary" merge "$(issue_copper "$old_binary" 0 W5 --quiet)" "$(issue_copper "$old_binary" 1 W6 --quiet)" --to-ledger 1 --quiet)
receipt_ids="$moved $swapped $tainted $redeemed $merged $("$old_binary" split "$merged" --quantity 30t --quiet)"
"$old_binary" transfer "$moved" --to-ledger 2
order_id=$("$old_binary" transfer "$moved" --to-ledger 1 --to-owner bob --confirmed --json | jq -r .order_id)
"$old_binary" transfer "$tainted" --to-ledger 0 --confirmed
"$old_binary" redeem "$redeemed"
"$old_binary" order create --transfer "$moved=alice" --transfer "$swapped=bob" --to-ledger 0 --output order.json
"$old_binary" order sign order.json --key alice --yes
"$old_binary" evidence declare $faulty_ledger --reason Test --yes
wait_until check_json '.incidents[0].committed_by | contains([0, 1, 2])' "$old_binary" evidence list
"$old_binary" evidence export $faulty_ledger --output evidence.json
"$old_binary" proof export "$moved" --output proof.json
start_gateway "$old_binary" old-gateway.log
post_orders >expected-orders.jsonl
start_load "$old_binary" 1 100000 15
wait $!
for ledger in 0 1 2 3; do "$old_binary" replica backup --config "profile/replicas/$ledger-0/replica.toml" --output "backup-$ledger"; done
print_answers "$old_binary" >expected.json
report_step "the old release wrote the network, with $(find profile/data -name '*.snapshot' | wc -l) snapshots"

stop_process TERM "$gateway_pid"
start_gateway "$new_binary" new-gateway.log
for pid in $("$new_binary" devnet status --json | jq '.auditors[].pid'); do stop_process TERM "$pid"; done
"$new_binary" devnet up --detach
check_answers "$new_binary"
report_step "upgraded the gateway and the auditors; a new client gets the recorded answers from old replicas"

start_load "$old_binary" 2 20000 "$load_seconds"
old_load_pid=$!
start_load "$new_binary" 3 20000 "$load_seconds"
new_load_pid=$!
"upgrade_$schedule"
# If a load has already ended, raise LOAD_SECONDS.
for pid in $old_load_pid $new_load_pid; do kill -0 "$pid"; done
report_step "upgraded 16 replicas under load, with SIGKILL of 4 old and 3 new ones"
for pid in $old_load_pid $new_load_pid; do wait "$pid"; done

# These issuances make every ledger take a snapshot, after which it can compact all old blocks.
start_load "$new_binary" 4 300000 20
wait $!
for directory in profile/data/[012]-?; do wait_until is_compacted "$directory"; done
check_answers "$new_binary"
check_answers "$old_binary"
report_step "after compaction, both clients get the $(jq --slurp length expected.json) recorded answers"

for ledger in 0 1 2; do
  stop_process TERM "$(get_replica_field $ledger 1 pid)"
  rm -r "profile/data/$ledger-1"
  "$new_binary" replica restore --config "profile/replicas/$ledger-1/replica.toml" --input "backup-$ledger"
  start_replica $ledger 1
done
# Without replica 0, every quorum needs the restored replica.
for ledger in 0 1 2; do stop_process TERM "$(get_replica_field $ledger 0 pid)"; done
check_answers "$new_binary"
report_step "3 replicas that were restored from old backups give the recorded answers"

post_orders >actual-orders.jsonl
diff expected-orders.jsonl actual-orders.jsonl
"$new_binary" order sign order.json --key bob --yes
"$new_binary" order submit order.json
"$old_binary" transfer "$moved" --to-ledger 2
"$new_binary" proof export "$moved" --output new-proof.json
"$old_binary" proof verify new-proof.json
{ issue_copper "$new_binary" 0 "W 1" --json || true; } | jq --exit-status '.reason | startswith("warrant_issued")'
report_step "$(wc -l <actual-orders.jsonl) idempotency keys return their orders; the old order file settles; an old warrant is not issued again"

check_load 1 "old client, before the upgrade"
check_load 2 "old client, during the upgrade"
check_load 3 "new client, during the upgrade"
check_load 4 "new client, after the upgrade"
report_step PASSED

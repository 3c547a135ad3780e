#!/usr/bin/env bash
# Kills a devnet of an earlier release under load, upgrades it as docs/upgrading.md says, and checks all that the release stored.
# One ledger keeps the old binary for LATE_SECONDS. It needs Go, jq and curl. After a failure it keeps its work directory.
# Usage: [RATE=2000] [LATE_SECONDS=120] scripts/test_upgrade.sh OLD_BINARY NEW_BINARY
set -euo pipefail

usage="usage: scripts/test_upgrade.sh OLD_BINARY NEW_BINARY"
old_binary=$(realpath "${1:?$usage}")
new_binary=$(realpath "${2:?$usage}")
repository=$(realpath "$(dirname "$0")/..")
rate=${RATE:-2000}
late_seconds=${LATE_SECONDS:-120}
wait_timeout_seconds=120
late_ledger=2
faulty_ledger=3
work_directory=$(mktemp -d)
cd "$work_directory"
export TESSERA_DIR=$work_directory/profile

stop_processes() {
  local exit_code=$?
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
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
# A process holds the lock of its data directory until its last thread has exited.
is_stopped() { ! grep --quiet --no-messages '^State:.[^Z]' "/proc/$1"/task/*/status; }
stop_process() {
  kill "-$1" "$2"
  wait_until is_stopped "$2"
}
get_endpoint() { curl --silent --fail "http://$(get_replica_field "$1" "$2" monitor_address)/$3"; }
# start_ledger BINARY LEDGER sets ledger_pids[LEDGER].
start_ledger() {
  ledger_pids[$2]=
  for replica in 0 1 2 3; do
    "$1" replica start --config "profile/replicas/$2-$replica/replica.toml" 2>>"replica-$2-$replica.log" &
    ledger_pids[$2]+=" $!"
  done
}
stop_ledger() { for pid in ${ledger_pids[$2]}; do stop_process "$1" "$pid"; done; }
is_ledger_ready() { for replica in 0 1 2 3; do get_endpoint "$1" $replica ready || return; done; }
are_old_blocks_compacted() {
  for directory in profile/data/[012]-?; do
    [[ ! -e $directory/00000000000000000001.log ]] && compgen -G "$directory/archive/00000000000000000001_*.archive" || return 1
  done
}

# run_load BINARY SEED LEDGER_COUNT RECEIPT_COUNT SECONDS
run_load() {
  "$1" bench generate --ledgers "$3" --seed "$2" --receipts "$4" --seconds "$5" --rate "$rate" >"trace-$2.jsonl"
  "$1" bench run --trace "trace-$2.jsonl" --history "history-$2.jsonl" --probes --json >"report-$2.json" 2>"load-$2.log"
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
seller_fields='{}' seller_flag=
if [[ $("$old_binary" transfer --help) == *--from-owner* ]]; then seller_fields='{from_owner: "alice"}' seller_flag=--from-owner=alice; fi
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

# expect_failure PATTERN COMMAND...
expect_failure() {
  if "${@:2}" >failure.log 2>&1; then return 1; fi
  grep "$1" failure.log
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
order_id=$("$old_binary" transfer "$moved" --to-ledger 1 --to-owner bob $seller_flag --confirmed --json | jq -r .order_id)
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
run_load "$old_binary" 1 $faulty_ledger 100000 15
for ledger in 0 1 2 3; do "$old_binary" replica backup --config "profile/replicas/$ledger-0/replica.toml" --output "backup-$ledger"; done
# The releases omit the state of a redeemed receipt. The new binary must show the state of its issuance.
print_answers "$old_binary" | jq 'if .events[1].type == "redeemed" then
  .events[1].receipts[0] += (.events[0].receipts[0] | {kind, quantity, backing, owner}) | del(.events[1] | .description, .receipts[0].owner_address)
  else . end' >expected.json
report_step "the old release wrote the network, with $(find profile/data -name '*.snapshot' | wc -l) snapshots"

stop_process KILL "$gateway_pid"
"$repository/scripts/kill_under_load.sh" "$old_binary" 20000 "$rate" 5 | tail -1 | xargs -I{} echo "${SECONDS}s: killed the network; {}" >&3

start_ledger "$old_binary" $late_ledger
for ledger in 0 1 $faulty_ledger; do start_ledger "$new_binary" "$ledger"; done
# This crash comes before, during or after the upgrade block.
sleep "$((RANDOM % 3)).$((RANDOM % 10))"
stop_ledger KILL 1
start_ledger "$new_binary" 1
for ledger in 0 1 $faulty_ledger; do wait_until is_ledger_ready "$ledger"; done
report_step "upgraded all ledgers but one"
expect_failure "the client is from another release" issue_copper "$old_binary" 0 W7 --timeout 3s
expect_failure "the replica runs an earlier release" issue_copper "$new_binary" $late_ledger W8 --timeout 3s
grep "runs a release without replica protocol" replica-0-0.log
run_load "$new_binary" 2 $late_ledger 20000 "$late_seconds"

stop_ledger TERM $late_ledger
start_ledger "$new_binary" $late_ledger
wait_until is_ledger_ready $late_ledger
go test -C "$repository" ./internal/testkit/e2e -count 1 -v -run TestKilledNetworks -upgraded-profile "$TESSERA_DIR" | grep -v '^=== ' >&3
check_answers "$new_binary"
report_step "upgraded the last ledger; the open orders have ended, and a new client gets the $(jq --slurp length expected.json) recorded answers"

for ledger in 0 1 2 3; do stop_ledger KILL $ledger; done
"$new_binary" devnet up --detach
# These issuances make every ledger take a snapshot, after which it can compact all old blocks.
run_load "$new_binary" 3 $faulty_ledger 300000 20
# An archive file that ends after that snapshot replaces its segments only at the next one.
for seed in 4 5; do are_old_blocks_compacted || run_load "$new_binary" $seed $faulty_ledger 300000 20; done
wait_until are_old_blocks_compacted
check_answers "$new_binary"
report_step "the answers are the same after a restart and a compaction"

for ledger in 0 1 2; do
  stop_process TERM "$(get_replica_field $ledger 1 pid)"
  rm -r "profile/data/$ledger-1"
  "$new_binary" replica restore --config "profile/replicas/$ledger-1/replica.toml" --input "backup-$ledger"
done
"$new_binary" devnet up --detach
# Without replica 0, every quorum needs the restored replica.
for ledger in 0 1 2; do stop_process TERM "$(get_replica_field $ledger 0 pid)"; done
check_answers "$new_binary"
report_step "3 replicas that were restored from old backups give the recorded answers"

start_gateway "$new_binary" new-gateway.log
post_orders >actual-orders.jsonl
diff expected-orders.jsonl actual-orders.jsonl
expect_failure "created by an earlier release" "$new_binary" order sign order.json --key bob --yes
"$new_binary" transfer "$moved" --to-ledger 2
"$new_binary" proof export "$moved" --output new-proof.json
"$new_binary" proof verify new-proof.json
expect_failure warrant_issued issue_copper "$new_binary" 0 "W 1"
report_step "$(wc -l <actual-orders.jsonl) idempotency keys return their orders; the old order file is refused; an old warrant is not issued again"

# The issuers need the state of each receipt that the earlier release has left at this ledger.
"$new_binary" devnet up --detach
for replica in 0 1 2 3; do stop_process KILL "$(get_replica_field $late_ledger $replica pid)"; done
check_json '.unlocated == null' "$new_binary" ledger retire $late_ledger --reason Test --yes
"$new_binary" reconcile
report_step "retired ledger $late_ledger without a loss"

check_load 1 "old release"
check_load 2 "two upgraded ledgers beside an old one"
check_load 3 "after the upgrade"
report_step PASSED

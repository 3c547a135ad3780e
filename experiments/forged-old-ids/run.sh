#!/usr/bin/env bash
# Lets a ledger of an upgraded network issue the IDs of other issuers' live receipts, and prints what a participant's show says during outages.
# Usage: run.sh OLD_BINARY NEW_BINARY LIAR_BINARY. The last is the new release with liar.patch. It needs jq.
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") liar=$(realpath "$3")
work_directory=$(mktemp -d)
cd "$work_directory"
export TESSERA_DIR=$work_directory/profile
declare -A pids
stop_ledger() {
  for pid in ${pids[$1]}; do
    kill -KILL "$pid"
    wait "$pid" 2>/dev/null || true
  done
  unset "pids[$1]"
}
trap 'for ledger in "${!pids[@]}"; do stop_ledger "$ledger"; done; rm -rf "$work_directory"' EXIT
start_ledger() {
  local binary=$new
  if (($1 == 2)); then binary=$liar; fi
  for replica in 0 1 2 3; do
    "$binary" replica start --config "profile/replicas/$1-$replica/replica.toml" 2>>"$1-$replica.log" &
    pids[$1]+=" $!"
  done
}
issue_receipt() { "$1" issue --ledger "$2" --warrant "$3" --owner alice --kind copper/A --quantity 25t --quiet 2>/dev/null; }
forge_id() { issue_receipt "$liar" 2 "$1" >/dev/null; }
show_receipt() {
  printf '%-62s' "$1"
  "$new" show "$2" --json --timeout 8s --dir participant 2>show.log | jq -ce '{status, confirmed, controller, controller_unverified, taint_unverified, unavailable_ledgers}' || tail -1 show.log | cut -c1-120
}

"$old" devnet up --ledgers 5 --detach >/dev/null 2>&1
"$old" key create alice >/dev/null
ids=()
for warrant in moved split spent fast; do
  ids+=("$(issue_receipt "$old" 0 $warrant)")
  "$old" transfer "${ids[-1]}" --to-ledger 1 >/dev/null 2>&1
done
output=$("$old" split "${ids[1]}" --quantity 10t --quiet 2>/dev/null | head -1)
"$old" split "${ids[2]}" --quantity 10t >/dev/null 2>&1
unrelated=$(issue_receipt "$old" 3 unrelated)
"$old" devnet down >/dev/null
for ledger in 0 1 2 3 4; do start_ledger $ledger; done
until (($(cat ./*.log | grep -c 'has the ID list') >= 80)); do sleep 0.5; done
{
  "$new" manifest install profile/manifest.json --dir participant
  "$new" certificate issue "$("$new" certificate request --dir participant)" --name participant --output client.pem
  "$new" certificate install client.pem --dir participant
} >/dev/null 2>&1
"$new" policy set --ledger 1 --require-confirmed=false >/dev/null 2>&1
for id in "${ids[0]}" "$output" "${ids[2]}"; do forge_id "$id"; done

show_cases() {
  show_receipt "$1: forged ID of an issuance" "${ids[0]}"
  show_receipt "$1: forged ID of a split's output" "$output"
  show_receipt "$1: forged ID that is spent" "${ids[2]}"
  show_receipt "$1: real unrelated receipt" "$unrelated"
}
show_cases "all up"
stop_ledger 1
show_cases "holder down"
stop_ledger 0
show_cases "holder and issuer down"
start_ledger 1
unregistered=$("$new" split "${ids[3]}" --from-ledger 1 --quantity 10t --fast --quiet 2>/dev/null | head -1)
forge_id "$unregistered"
stop_ledger 1
start_ledger 0
sleep 5
show_receipt "holder down: forged ID of an unregistered output" "$unregistered"

#!/usr/bin/env bash
# Times the commands and gateway endpoints three times on a temporary devnet,
# with small inputs, trade files, a history of HOP_COUNT hops and RECEIPT_COUNT receipts of one owner.
# Usage: scripts/time_commands.sh [RECEIPT_COUNT [LEDGER_COUNT [HOP_COUNT]]]. It needs tessera, curl and jq on PATH.
set -euo pipefail
receipt_count=${1:-1000000} ledger_count=${2:-4} hop_count=${3:-500}
work_directory=$(mktemp -d)
cd "$work_directory"
export TESSERA_DIR=$work_directory/devnet
trap 'jobs -p | xargs -r kill; tessera devnet down >/dev/null; rm -rf "$work_directory"' EXIT

# time_command NAME COMMAND prints three times in milliseconds. COMMAND is evaluated anew for each.
time_command() {
  printf '%-40s' "$1"
  for _ in 1 2 3; do
    local started_at=${EPOCHREALTIME/[.,]/}
    eval "$2" >output
    printf ' %6d' $(((${EPOCHREALTIME/[.,]/} - started_at) / 1000))
  done
  echo
}
call_api() { curl --silent --show-error --fail --header "Authorization: Bearer $token" "$url/v1/$1" "${@:2}"; }
time_endpoint() { time_command "$1" "call_api $2"; }
# post_json PATH FILTER [VALUE...] posts the result of a jq filter, in which $unique is a new name.
post_json() { call_api "$1" --data "$(jq --null-input --arg unique "n${EPOCHREALTIME/[.,]/}" "$2" --args "${@:3}")"; }
post_issue() {
  post_json issue "{ledger: 0, owner: \"alice\", kind: \"copper/A\", quantity: \"25t\", warrant: \$unique}" | jq -r '.receipts[0].id'
}
issue_copper() { tessera issue --ledger 0 --owner alice --kind copper/A --quantity 25t --warrant "$EPOCHREALTIME" --quiet; }

tessera devnet up --ledgers "$ledger_count" --detach >/dev/null
for name in alice bob; do tessera key create $name >/dev/null; done
tessera gateway --listen 127.0.0.1:0 --json >gateway.json 2>gateway.log &
until [ -s gateway.json ]; do sleep 0.1; done
url=$(jq -r .url gateway.json)
token=$(cat "$TESSERA_DIR/gateway/token")
id=$(issue_copper)

time_command "version" "tessera version"
time_command "issue" issue_copper
time_command "transfer" "tessera transfer $id --to-ledger 1"
order_id=$(awk 'NR == 1 { print $3 }' output)
time_command "issue, issue, merge" "tessera merge \$(issue_copper) \$(issue_copper) --to-ledger 1"
time_command "issue, split" "tessera split \$(issue_copper) --quantity 1t"
time_command "issue, redeem" "tessera redeem \$(issue_copper)"
for name in endorse show history; do time_command $name "tessera $name $id"; done
time_command "order status" "tessera order status $order_id"
time_command "order create" "rm -f order.json; tessera order create --transfer $id=alice --to-ledger 2 --output order.json"
for name in "sign --yes" submit; do time_command "order $name" "tessera order $name order.json"; done
time_command "holdings" "tessera holdings --owner alice"
time_command "proof export" "tessera proof export $id --output proof.json"
time_command "proof verify" "tessera proof verify proof.json"

time_endpoint "POST transfer" "transfer --data '{\"receipts\": [\"$id\"], \"to_ledger\": 1}'"
time_command "POST keys" "post_json keys '{name: \$unique}'"
time_command "POST issue" post_issue
time_command "POST issue, issue, merge" "post_json merge '{receipts: \$ARGS.positional, to_ledger: 1}' \$(post_issue) \$(post_issue)"
time_command "POST issue, split" "post_json split '{receipt: \$ARGS.positional[0], quantities: [\"1t\"]}' \$(post_issue)"
time_command "POST issue, redeem" "post_json redeem '{receipt: \$ARGS.positional[0]}' \$(post_issue)"
time_command "POST orders/create" "post_json orders/create '{to_ledger: 2, transfers: [{receipt: \"$id\", to_owner: \"bob\"}]}'"
time_endpoint "POST endorse" "endorse --data '{\"receipt\": \"$id\"}'"
for name in show sign submit; do time_endpoint "POST orders/$name" "orders/$name --data @order.json"; done
time_endpoint "POST proofs/verify" "proofs/verify --data @proof.json"
time_endpoint "GET orders/ID" "orders/$order_id"
for suffix in "" /history /proof; do time_endpoint "GET receipts/ID$suffix" "receipts/$id$suffix"; done
for path in owners/alice/{holdings,events} keys network status incidents ledgers/0/exposure reconciliation; do time_endpoint "GET $path" "$path"; done

for hop in $(seq "$hop_count"); do call_api transfer --data "{\"receipts\": [\"$id\"], \"to_ledger\": $((hop % 4))}" >/dev/null; done
time_command "history, $hop_count hops" "tessera history $id"
time_endpoint "GET history, $hop_count hops" "receipts/$id/history?limit=10000"

# import_warrants COUNT OWNER LEDGER issues new warrants.
import_warrants() {
  { echo warrant,commodity,grade,quantity,unit,owner; seq -f "W${prefix-${EPOCHREALTIME/[.,]/}-}%.0f,zinc,A,25,t,$2" "$1"; } >warrants.csv
  tessera import warrants.csv --ledger "$3" 2>/dev/null
}
# post_trades COUNT BASKET_SIZE HOP_COUNT moves COUNT baskets of receipts.txt HOP_COUNT times each. The ids are numbers.
post_trades() {
  head -n $(($1 * $2)) receipts.txt | awk -v size="$2" '{ printf "%s%s", $0, NR % size ? ";" : "\n" }' | awk -v hops="$3" -v ledgers="$ledger_count" -v start="${EPOCHREALTIME:4:6}${EPOCHREALTIME: -6:3}" '
    BEGIN { print "id,op,receipts,to_ledger" }
    { for (hop = 0; hop < hops; hop++) printf "%s%06d,transfer,%s,%d\n", start + 1, ++count, $0, int(rand() * ledgers) }' >trades.csv
  call_api batch --data-binary @trades.csv | tail -n 1 | jq --exit-status ".summary.SAVED == $1 * $3"
}
tessera key create carol >/dev/null
time_command "import, 10 rows" "import_warrants 10 carol 1"
import_warrants 10000 carol 2 >/dev/null
tessera holdings --owner carol --json | jq -r '.receipts[].id' >receipts.txt
for shape in "1 1 1" "100 1 1" "1 1 10" "500 10 2" "8 500 2"; do time_command "trade file, $shape" "post_trades $shape"; done
time_endpoint "GET events, 10000" owners/carol/events

started_at=$SECONDS
prefix='' import_warrants "$receipt_count" bob 3 >/dev/null
echo "import, large: $((SECONDS - started_at)) s"
for name in "holdings --owner alice" "holdings --owner bob" "exposure 3" "exposure 3 --json" reconcile "holdings --owner bob --json"; do
  time_command "$name, large" "tessera $name"
done
basket=$(call_api "owners/bob/holdings?limit=1000" | jq -r '[.receipts[].id] | join(" ")')
time_command "transfer, 1000 receipts" "tessera transfer $basket --to-ledger 2"
for path in owners/{alice,bob}/{holdings,events} "warrants?number=W1" ledgers/3/exposure; do time_endpoint "GET $path, large" "$path"; done

for name in status "devnet status" "manifest publish"; do time_command "$name, large" "tessera $name"; done
time_command "replica backup, large" "rm -rf backup; tessera replica backup --config devnet/replicas/3-1/replica.toml --output backup"
client_key=$(tessera --dir client certificate request)
time_command "certificate issue" "rm -f client.pem; tessera certificate issue $client_key --name Acme --output client.pem"
time_command "ledger replace-key" "rm -f next.key; tessera ledger replace-key \$(tessera replica generate-key next.key) --ledger 2 --replica 3"

tessera evidence declare 3 --reason "Timing" --yes >/dev/null
time_command "evidence list" "tessera evidence list"
time_command "evidence export" "rm -f evidence.json; tessera evidence export 3 --output evidence.json"
time_command "evidence verify" "tessera evidence verify evidence.json"
time_endpoint "GET ledgers/3/evidence" ledgers/3/evidence
time_endpoint "POST evidence/verify" "evidence/verify --data @evidence.json"

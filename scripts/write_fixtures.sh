#!/usr/bin/env bash
# Writes the fixtures of a release, which every later version must open. It needs jq and xz.
# Usage: scripts/write_fixtures.sh NAME [TESSERA_BINARY]
# The binary defaults to a build of this checkout.
set -euo pipefail

name=${1:?usage: scripts/write_fixtures.sh NAME [TESSERA_BINARY]}
work_directory=$(mktemp -d)
binary=$work_directory/tessera
if (($# > 1)); then cp "$2" "$binary"; fi
cd "$(dirname "$0")/.."
repository=$PWD
output_directory=$repository/internal/testkit/e2e/testdata/releases/$name
run_tessera() { "$binary" --dir "$work_directory/profile" "$@"; }
remove_networks() {
  for profile in profile killed; do "$binary" --dir "$work_directory/$profile" devnet down >/dev/null 2>&1 || true; done
  rm -rf "$work_directory"
}
trap remove_networks EXIT

# Only the simulator's thresholds give a small directory a snapshot and closed segments.
# It fails if NAME exists, so that no fixture is replaced.
go test ./internal/testkit/sim -run 'TestDataDirectoryFixtures$' -add-data-fixture "$name"
go test ./internal/replica/ledger -run 'TestRecordedBlocks$' -schedules 5 -add-block-fixture "$name"

if (($# == 1)); then go build -o "$binary" ./cmd/tessera; fi
run_tessera devnet up --ledgers 3 --endorse manual --detach
cd "$work_directory/profile"

for owner in alice bob; do run_tessera key create $owner; done
run_tessera ledger replace-key "$(run_tessera replica generate-key next.key)" --ledger 1 --replica 3
run_tessera devnet down
mv next.key replicas/1-3/replica.key
cp ledger-1.key.proof replicas/1-3/replica.key.proof
run_tessera devnet up --detach

issue_copper() { run_tessera issue --ledger "$1" --warrant "$2" --owner alice --kind copper/A --quantity 25t --attribute brand=Olen --quiet; }
endorsed=$(issue_copper 0 W1)
tainted=$(issue_copper 2 W2)
redeemed=$(issue_copper 0 W3)
merged=$(run_tessera merge "$(issue_copper 0 W4)" "$(issue_copper 1 W5)" --to-ledger 1 --quiet)
parts=$(run_tessera split "$merged" --quantity 30t --quiet)
run_tessera transfer "$endorsed" --to-ledger 2
run_tessera transfer "$endorsed" --to-ledger 1 --from-owner alice --to-owner bob --confirmed
run_tessera endorse "$endorsed"
run_tessera transfer "$tainted" --to-ledger 0 --confirmed
run_tessera redeem "$redeemed"
run_tessera order create --transfer "$endorsed=alice" --transfer "$tainted=bob" --to-ledger 0 --output order.json
run_tessera order sign order.json --key alice --yes
locked=$(issue_copper 0 W6)
run_tessera lock "$locked" --holder bob --purpose pledge
frozen=$(run_tessera issue --ledger 1 --warrant W7 --owner alice --kind copper/A --quantity 25t --indivisible --quiet)
run_tessera freeze "$frozen" --reference Fixture
run_tessera account create treasury --threshold 2 --member alice --member bob
run_tessera kind register USD --decimals 2 --issuer 0
cash=$(run_tessera issue --ledger 0 --warrant WIRE-1 --owner treasury --kind USD --quantity 1000.50 --quiet)
run_tessera transfer "$cash" --to-ledger 1 --from-owner treasury --to-owner bob
run_tessera evidence declare 2 --reason Fixture --yes
until run_tessera evidence list --json | jq --exit-status '.incidents[0].committed_by | contains([0, 1])'; do sleep 0.2; done
run_tessera evidence export 2 --output evidence.json
run_tessera proof export "$endorsed" --output proof.json
run_tessera replica backup --config replicas/0-0/replica.toml --output backup

record_answer() { run_tessera "$@" --json | jq --compact-output --arg command "$*" '{$command, output: .}' >>../answers.jsonl; }
for id in $endorsed $tainted $redeemed $merged $parts $locked $frozen $cash; do
  record_answer show "$id"
  record_answer history "$id"
done
record_answer account show treasury
record_answer order show order.json
record_answer proof verify proof.json --manifest devnet-genesis.json
record_answer evidence verify evidence.json

run_tessera devnet down
rm -r auditors replicas/*/{pid,output.log}
mkdir -p "$(dirname "$output_directory")"
mkdir "$output_directory"
tar -czf "$output_directory/profile.tar.gz" .
cp ../answers.jsonl "$output_directory/"

export TESSERA_DIR=$work_directory/killed
"$binary" devnet up --ledgers 3 --detach
"$binary" policy set --ledger 2 --require-confirmed=false
"$repository/scripts/kill_under_load.sh" "$binary" 400 300 0
rm -r "$TESSERA_DIR"/{auditors,replicas/*/{pid,output.log}}
tar -cJf "$repository/internal/testkit/e2e/testdata/killed_networks/$name.tar.xz" -C "$TESSERA_DIR" .

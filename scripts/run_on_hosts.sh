#!/usr/bin/env bash
# Runs one benchmark over several hosts. Each host runs its own subcommand; the script starts
# nothing remotely. docs/benchmarking.md has an example. It needs curl.
set -euo pipefail
shopt -s nullglob

exit_with_usage() {
  cat >&2 <<'USAGE'
Usage: scripts/run_on_hosts.sh SUBCOMMAND ARGUMENT...

Once, and then copy PLAN_DIRECTORY to every host:
  plan PLAN_DIRECTORY TESSERA_BINARY --hosts HOST,... [FLAG of 'devnet plan']...

On all replica hosts at once:
  start PLAN_DIRECTORY WORK_DIRECTORY OUTPUT_DIRECTORY HOST [FLAG of 'devnet up']...
      Starts or restarts HOST's replicas, samples their metrics every second, and records their phases.
  stop PLAN_DIRECTORY WORK_DIRECTORY OUTPUT_DIRECTORY HOST

On each load host, with PART from 0 to PART_COUNT - 1:
  trace PLAN_DIRECTORY WORK_DIRECTORY PART PART_COUNT [FLAG of 'bench generate']...
  load PLAN_DIRECTORY WORK_DIRECTORY OUTPUT_DIRECTORY PART START_UNIX_SECONDS [FLAG of 'bench run']...

Once, with the hosts' output directories below RESULT_DIRECTORY:
  report PLAN_DIRECTORY RESULT_DIRECTORY [--json]
      Combines the results, and checks the files named history-*.jsonl if there are any. If the replica hosts'
      output directories are there too, it writes where the time went to phases.md and phases.json.
USAGE
  exit 2
}

# The samples omit the per-peer and per-bucket series, and counters that are zero.
sampled_metrics='^(tessera_(ready|leader|view|height|snapshot_height|pending_requests|(loop|stage)_busy_seconds_total|leader_suspicions_total|records|'
sampled_metrics+='(replica|consensus|channel|transport)_events_total|channel_backlog_bytes)|process_(cpu_seconds_total|resident_memory_bytes))[{ ]'

run_tessera() { "$plan_directory/tessera" "$@"; }

create_plan() {
  local binary=$1
  mkdir -p "$plan_directory"
  "$binary" --dir "$plan_directory/profile" devnet plan "${@:2}"
  cp "$binary" "$plan_directory/tessera"
}

# Prints the value of the string field $1 of each replica and auditor in the status on standard input.
list_status_field() { sed -n "s/^ *\"$1\": \"\([^\"]*\)\".*/\1/p"; }

start_host() {
  local work_directory=$1 output_directory=$2 host=$3 create_flag=--create=false
  local profile=$work_directory/profile-$host
  mkdir -p "$work_directory" "$output_directory"
  if [[ ! -d $profile ]]; then
    cp -Rp "$plan_directory/profile" "$profile"
    sync # A restart after a power loss needs the keys.
    create_flag=--create
  fi
  # A start that times out leaves the replicas running, and their logs explain it.
  local exit_code=0
  run_tessera --dir "$profile" devnet up --host "$host" --detach "$create_flag" "${@:4}" || exit_code=$?
  run_tessera --dir "$profile" devnet status --host "$host" --json >"$profile/status.json"
  # Changing this file ends the previous sampler.
  echo $$ >"$profile/sampler"
  sample_host "$profile" "$output_directory" "$host" </dev/null >>"$output_directory/sampler-$host.log" 2>&1 &
  return $exit_code
}

# Copies each log that has changed to replicas-L-R.log or auditors-N.log.
copy_logs() {
  local profile=$1 output_directory=$2 path
  for path in "$profile"/{replicas,auditors}/*/output.log; do
    local name=${path#"$profile"/}
    name=${name%/output.log}
    local copy=$output_directory/${name/\//-}.log
    if [[ ! $copy -nt $path ]]; then cp "$path" "$copy"; fi
  done
}

# Converts the replicas' metrics on standard input to one JSON line each, with sums over peers.
# It appends a line for each auditor to the file $1.
format_samples() {
  awk -v time="$(date +%s)" -v pattern="$sampled_metrics" -v auditor_path="$1" '
    $0 ~ pattern {
      name = $1
      sub(/^tessera_/, "", name)
      sub(/(_events)?(_total)?([{].*)?$/, "", name)
      if (match($1, /kind="[^"]*/)) name = name "_" substr($1, RSTART + 6, RLENGTH - 6)
      if (name == "ready") { labels = $1; gsub(/^[^{]*[{]|["}]/, "", labels); gsub(/[a-z]+/, "\"&\"", labels); gsub(/=/, ":", labels) }
      values[name] += $2
    }
    /^tessera_auditor_lag_seconds/ && $2 + 0 > max_lag + 0 { max_lag = $2 }
    /^tessera_auditor_claims_total/ { claims = $2 }
    $0 == "END" {
      if (max_lag > 0) printf "{\"time\":%s,\"max_lag_seconds\":%.3f,\"claims\":%.0f}\n", time, max_lag, claims >>auditor_path
      max_lag = 0
      if (labels != "") {
        printf "{\"time\":%s,%s", time, labels
        for (name in values) if (values[name] != 0 || name == "ready") printf ",\"%s\":%.12g", name, values[name]
        print "}"
      }
      labels = ""
      split("", values)
    }'
}

sample_host() {
  local profile=$1 output_directory=$2 host=$3 address urls=()
  "$plan_directory/tessera" --dir "$profile" bench record --host "$host" --output "$output_directory/recording-$host-$(date +%s)" &
  local recorder_pid=$!
  for address in $(list_status_field monitor_address <"$profile/status.json"); do urls+=("http://$address/metrics"); done
  while [[ -f $profile/sampler && $(<"$profile/sampler") == "$$" ]]; do
    sleep 1 &
    local sleep_pid=$!
    # A replica that is down has no sample.
    { curl --silent --noproxy '*' --max-time 3 --write-out '\nEND\n' "${urls[@]}" || true; } | format_samples "$output_directory/auditor-$host.jsonl" >>"$output_directory/metrics-$host.jsonl"
    if [[ -r /proc/stat ]]; then echo "$(date +%s) $(head -1 /proc/stat)" >>"$output_directory/cpu-$host.txt"; fi
    copy_logs "$profile" "$output_directory"
    wait $sleep_pid
  done
  kill $recorder_pid
}

stop_host() {
  local work_directory=$1 output_directory=$2 host=$3
  local profile=$work_directory/profile-$host
  rm -f "$profile/sampler"
  run_tessera --dir "$profile" devnet down --host "$host"
  copy_logs "$profile" "$output_directory"
}

# Equal flags give every load host the same trace. Each generates its part while it runs, so no trace is stored.
save_trace_flags() {
  local work_directory=$1 part=$2 part_count=$3
  local flags=(--part "$part" --parts "$part_count" "${@:4}")
  run_tessera bench generate "${flags[@]}" --receipts 2000 --seconds 0 >/dev/null # Fail now if a flag is invalid.
  mkdir -p "$work_directory"
  printf '%s\n' "${flags[@]}" >"$work_directory/part-$part.flags"
}

run_load() {
  local work_directory=$1 output_directory=$2 part=$3 start_time=$4
  mkdir -p "$output_directory"
  "$plan_directory/tessera" --dir "$plan_directory/profile" bench record --host "load-$part" --output "$output_directory/load-recording-$part" &
  load_recorder_pid=$!
  trap 'kill "$load_recorder_pid"' EXIT
  xargs "$plan_directory/tessera" bench generate <"$work_directory/part-$part.flags" |
    run_tessera --dir "$plan_directory/profile" bench run --trace - --start-at "$start_time" \
      --partial-result "$output_directory/result-$part" --json "${@:5}" 2>&1 >"$output_directory/report-$part.json" |
    tee "$output_directory/load-$part.log" >&2
}

combine_results() {
  local result_directory=$1 path results=() histories=()
  while IFS= read -r path; do results+=("$path"); done < <(find "$result_directory" -type f -name 'result-*')
  while IFS= read -r path; do histories+=("$path"); done < <(find "$result_directory" -type f -name 'history-*.jsonl')
  local exit_code=0
  run_tessera bench combine "${results[@]}" "${@:2}" || exit_code=$?
  if ((${#histories[@]} > 0)); then run_tessera check "${histories[@]}" "${@:2}"; fi
  if [[ -n $(find "$result_directory" -type f -name 'recording-*') ]]; then
    local recordings=()
    while IFS= read -r path; do recordings+=(--recording "$path"); done < <(find "$result_directory" -type f \( -name 'recording-*' -o -name 'load-recording-*' \))
    run_tessera bench phases --output-prefix "$result_directory/phases" "${recordings[@]}" "${results[@]}" >/dev/null
  fi
  return $exit_code
}

case ${1:-} in
plan) action=create_plan argument_count=4 ;;
start) action=start_host argument_count=5 ;;
stop) action=stop_host argument_count=5 ;;
trace) action=save_trace_flags argument_count=5 ;;
load) action=run_load argument_count=6 ;;
report) action=combine_results argument_count=3 ;;
*) exit_with_usage ;;
esac
if (($# < argument_count)); then exit_with_usage; fi
plan_directory=$2
"$action" "${@:3}"

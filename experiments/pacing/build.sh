#!/usr/bin/env bash
# Builds one tessera binary per pacing design, for tools/measure. See journal/pacing.md.
# Usage: experiments/pacing/build.sh OUTPUT_DIRECTORY
set -euo pipefail
output_directory=$(realpath "$1")
cd "$(dirname "$0")/../.."
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

# build_variant NAME BLOCK_INTERVAL_MS INTERVAL_PER_OVERHEAD BUSY_HOLD_MS [IGNORED_OVERHEAD_MS]
build_variant() {
  sed -E "s/(\sBlockInterval: +)[0-9]+/\1$2/" internal/replica/options.go >"$scratch/options.go"
  sed -E "s/(intervalPerOverhead = )[0-9]+/\1$3/; s/\*p\.overhead/*(p.overhead-${5:-0}*time.Millisecond)/" internal/replica/pacing.go >"$scratch/pacing.go"
  sed -E "s/(BusyHoldTime: +)[0-9]+/\1$4/; s/(\sHoldTime: +)[0-9]+/\1$(($4 / 4))/" internal/replica/channel/options.go >"$scratch/channel.go"
  cat >"$scratch/overlay.json" <<JSON
{"Replace": {
  "internal/replica/options.go": "$scratch/options.go",
  "internal/replica/pacing.go": "$scratch/pacing.go",
  "internal/replica/channel/options.go": "$scratch/channel.go"
}}
JSON
  go build -overlay "$scratch/overlay.json" -ldflags=-w -o "$output_directory/$1" ./cmd/tessera
}

build_variant immediate 0 0 0
build_variant fixed-30ms 30 0 400
build_variant fixed-50ms 50 0 400
build_variant fixed-50ms-no-hold 50 0 0
build_variant adaptive-6 50 6 400
build_variant adaptive-6-hold-100ms 50 6 100
build_variant adaptive-16 50 16 400
build_variant adaptive-16-hold-100ms 50 16 100
build_variant adaptive-24-above-7ms 50 24 400 7

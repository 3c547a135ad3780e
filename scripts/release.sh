#!/usr/bin/env bash
# Builds release archives and their checksums.
# Usage: scripts/release.sh VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]
set -euo pipefail

version=${1:-}
if [[ ! $version =~ ^v[0-9][0-9A-Za-z.+-]*$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]; VERSION is '$version', expected a form such as v1.0.0" >&2
  exit 2
fi
mkdir -p "${2:-dist}"
output_directory=$(cd "${2:-dist}" && pwd)
platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
if (($# > 2)); then
  platforms=("${@:3}")
fi

cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir "$staging_directory/completions"
for shell in bash zsh fish; do
  go run ./cmd/tessera completion "$shell" >"$staging_directory/completions/tessera.$shell"
done

for platform in "${platforms[@]}"; do
  name=tessera-$version-${platform%/*}-${platform#*/}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
    -ldflags "-s -X $(go list -m)/internal/common/buildinfo.releaseVersion=$version" \
    -o "$staging_directory/$name/tessera" ./cmd/tessera
  cp -R README.md CHANGELOG.md docs deploy "$staging_directory/completions" "$staging_directory/$name/"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
done

cd "$output_directory"
shasum -a 256 "tessera-$version"-*.tar.gz | tee "tessera-$version.sha256"

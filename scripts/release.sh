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

# copy_licenses SOURCE_DIRECTORY TARGET_DIRECTORY also copies those of subdirectories, which can have other authors.
copy_licenses() {
  mkdir -p "$2"
  (cd "$1" && find . -type f ! -name '*.go' \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' -o -iname 'patents*' \)) |
    while read -r license_path; do
      mkdir -p "$2/$(dirname "$license_path")"
      install -m 644 "$1/$license_path" "$2/$license_path"
    done
  if [[ -z $(ls "$2") ]]; then
    echo "the dependency in $1 has no license file" >&2
    exit 1
  fi
}

cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir "$staging_directory/completions"
for shell in bash zsh fish; do
  go run ./cmd/tessera completion "$shell" >"$staging_directory/completions/tessera.$shell"
done

for platform in "${platforms[@]}"; do
  name=tessera-$version-${platform%/*}-${platform#*/}
  archive_directory=$staging_directory/$name
  target_go=(env CGO_ENABLED=0 "GOOS=${platform%/*}" "GOARCH=${platform#*/}" go)
  "${target_go[@]}" build -trimpath -ldflags "-s -X $(go list -m)/internal/common/buildinfo.releaseVersion=$version" \
    -o "$archive_directory/tessera" ./cmd/tessera
  cp -R "$staging_directory/completions" "$archive_directory/"
  # The manual, and the files that it links to.
  tar -cf - README.md CHANGELOG.md docs deploy examples experiments journal internal/clients/gateway/openapi.yaml | tar -C "$archive_directory" -xf -

  "${target_go[@]}" list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/tessera | sort -u |
    while read -r module_path module_directory; do
      copy_licenses "$module_directory" "$archive_directory/licenses/$module_path"
    done
  mkdir "$archive_directory"/licenses/{go,dagre}
  install -m 644 "$(go env GOROOT)/LICENSE" "$archive_directory/licenses/go/"
  install -m 644 internal/clients/gateway/console/third_party/dagre.esm.js.LEGAL.txt "$archive_directory/licenses/dagre/LICENSE"

  go test ./internal/testkit/manual -run '^TestRelativeLinksResolve$' -root "$archive_directory" >&2
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
done

cd "$output_directory"
shasum -a 256 "tessera-$version"-*.tar.gz | tee "tessera-$version.sha256"

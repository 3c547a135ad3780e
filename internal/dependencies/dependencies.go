//go:build dependencies

// Package dependencies pins modules in go.mod until their importers exist.
package dependencies

import (
	_ "filippo.io/edwards25519"
	_ "github.com/anishathalye/porcupine"
	_ "github.com/cockroachdb/datadriven"
	_ "github.com/cockroachdb/pebble/v2"
	_ "github.com/mmcloughlin/avo/build"
	_ "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	_ "github.com/pelletier/go-toml/v2"
	_ "github.com/planetscale/vtprotobuf/protohelpers"
	_ "github.com/prometheus/client_golang/prometheus/promhttp"
	_ "github.com/schollz/progressbar/v3"
	_ "github.com/spf13/cobra"
	_ "github.com/transparency-dev/merkle/proof"
	_ "golang.org/x/sync/errgroup"
	_ "golang.org/x/sys/unix"
	_ "golang.org/x/text/encoding/unicode"
	_ "google.golang.org/grpc"
	_ "google.golang.org/protobuf/proto"
	_ "pgregory.net/rapid"
	_ "github.com/goccy/go-json"
	_ "github.com/gofrs/flock"
	_ "github.com/shopspring/decimal"
)

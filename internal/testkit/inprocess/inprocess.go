// Package inprocess runs a devnet's replicas inside a test process.
package inprocess

import (
	"log/slog"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// StartLedgers runs a new network until t ends, and returns a client and the profile with
// every operator's key. It does not wait until the ledgers are ready.
func StartLedgers(t *testing.T, options devnet.Options) (*client.Client, identity.Profile) {
	directory := t.TempDir()
	network, err := devnet.Create(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range network.ListReplicas() {
		config, err := network.LoadConfig(id)
		if err != nil {
			t.Fatal(err)
		}
		config.SharedMachine = false // The servers share this process.
		dependencies := server.Dependencies{FS: storage.NewDirectoryFS(config.DataDirectory), Logger: slog.New(slog.DiscardHandler)}
		result := make(chan error, 1)
		go func() { result <- server.Run(t.Context(), config, dependencies) }()
		t.Cleanup(func() {
			if err := <-result; err != nil {
				t.Error(err)
			}
		})
	}
	sdk, err := client.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sdk.Close)
	return sdk, identity.Profile{Directory: directory}
}

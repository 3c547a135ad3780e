package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestFindMarkPath(t *testing.T) {
	keyDirectory, dataParent := t.TempDir(), t.TempDir()
	config := NewConfig(proof.ReplicaID{Ledger: 2, Index: 1}).ResolvePaths(keyDirectory)
	config.DataDirectory = filepath.Join(dataParent, "data")
	expectDirectory := func(config Config, directory string) {
		t.Helper()
		if actual, expected := config.FindMarkPath(), filepath.Join(directory, "replica-2-1.mark"); actual != expected {
			t.Fatalf("mark path is %s, expected %s", actual, expected)
		}
	}
	expectDirectory(config, keyDirectory)

	// A missing directory is not writable even for root.
	unwritable := config
	unwritable.KeyFile = filepath.Join(keyDirectory, "missing", "replica.key")
	expectDirectory(unwritable, dataParent)
	if err := os.WriteFile(unwritable.FindMarkPath(), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	expectDirectory(config, dataParent)

	config.MarkDirectory = t.TempDir()
	expectDirectory(config, config.MarkDirectory)
}

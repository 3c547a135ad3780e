package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
)

func TestDamagedKeyringFileIsReplacedOnce(t *testing.T) {
	file := keyringFile{path: filepath.Join(t.TempDir(), keyringFileName), keyring: prooftest.NewKeyring(2)}
	err := errors.Join(os.WriteFile(file.path, []byte(`{"epoch_chainr":[],"crc32c":1}`), 0o600), file.load())
	if err != nil || !file.checkForChange() {
		t.Fatalf("error is %v, expected that a file with a wrong checksum is due for a save", err)
	}
	err = file.save(file.keyring.Manifest())
	contents, readErr := os.ReadFile(file.path)
	if err := errors.Join(err, readErr, storage.VerifyKeyring(contents)); err != nil || file.checkForChange() {
		t.Fatalf("error is %v, expected an intact file that is not saved again", err)
	}
}

func TestKeyringFileWithoutChecksumIsDueForASave(t *testing.T) {
	file := keyringFile{path: filepath.Join(t.TempDir(), keyringFileName), keyring: prooftest.NewKeyring(2)}
	err := errors.Join(os.WriteFile(file.path, []byte(`{"epoch_chains":[]}`), 0o600), file.load())
	if err != nil || !file.checkForChange() {
		t.Fatalf("error is %v, expected that a file without a checksum is due for a save", err)
	}
}

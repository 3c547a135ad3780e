package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/proof"
)

// ReadManifestFile loads a manifest and checks its signature.
func ReadManifestFile(path string) (*proof.Manifest, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keyring, err := proof.ParseKeyring(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keyring.Manifest(), nil
}

// WriteManifestFile atomically creates or replaces a manifest file.
func WriteManifestFile(path string, manifest *proof.Manifest) error {
	return durable.ReplaceFile(path, manifest.Encode(), 0o644)
}

// LoadManifest reads the profile's manifest and checks its signature.
func (p Profile) LoadManifest() (*proof.Manifest, error) {
	manifest, err := ReadManifestFile(p.ManifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a profile directory (set --dir, or run 'tessera devnet up'): %w", p.Directory, err)
	}
	return manifest, err
}

// InstallManifest makes next the profile's manifest. It must be a valid update
// of the present one, if any. Every version is also kept as manifests/N.json,
// because a new replica needs the version that its ledger was created with.
func (p Profile) InstallManifest(next *proof.Manifest) error {
	current, err := ReadManifestFile(p.ManifestPath())
	if err == nil && current.Digest() != next.Digest() {
		err = current.CheckUpdate(next)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := next.Verify(signature.NewVerifier()); err != nil {
		return err
	}
	if err := WriteManifestFile(filepath.Join(p.Directory, "manifests", fmt.Sprintf("%d.json", next.Version)), next); err != nil {
		return err
	}
	return WriteManifestFile(p.ManifestPath(), next)
}

package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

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
	return ReplaceFile(path, manifest.Encode(), 0o644)
}

// LoadManifest reads the profile's manifest and checks its signature.
func (p Profile) LoadManifest() (*proof.Manifest, error) {
	manifest, err := ReadManifestFile(p.ManifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a profile directory (set --dir, or run 'tessera devnet up'): %w", p.Directory, err)
	}
	return manifest, err
}

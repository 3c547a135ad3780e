package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/proof"
)

// How long, and how often, a process tries to lock a profile's manifest.
const (
	manifestLockTimeout  = 5 * time.Second
	manifestLockInterval = 10 * time.Millisecond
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
	return p.runWithManifestLock(func() error { return p.replaceManifest(next) })
}

// GetManifestVersionPath returns where the profile keeps the given version of the manifest.
func (p Profile) GetManifestVersionPath(version uint64) string {
	return filepath.Join(p.Directory, "manifests", fmt.Sprintf("%d.json", version))
}

// SaveLearnedManifest installs a manifest from the network, unless another process has
// installed that version or a later one. It leaves the authority's profile alone,
// whose manifest can hold a change that is not published yet.
func (p Profile) SaveLearnedManifest(next *proof.Manifest) error {
	_, err := p.FindKey(next.AuthorityKey)
	if !errors.Is(err, ErrKeyNotFound) {
		return err
	}
	return p.runWithManifestLock(func() error {
		current, err := p.LoadManifest()
		if err != nil || current.Version >= next.Version {
			return err
		}
		return p.replaceManifest(next)
	})
}

// runWithManifestLock keeps the processes that share a profile from replacing a manifest with an older one.
func (p Profile) runWithManifestLock(update func() error) error {
	if err := durable.CreateDirectory(p.Directory); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), manifestLockTimeout)
	defer cancel()
	// Locking the directory leaves no lock file that another user could not open.
	lock := flock.New(p.Directory, flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryLockContext(ctx, manifestLockInterval); err != nil {
		return fmt.Errorf("lock profile %s: %w", p.Directory, err)
	}
	return errors.Join(update(), lock.Unlock())
}

func (p Profile) replaceManifest(next *proof.Manifest) error {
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
	// current is saved again, because a user may have copied it over a manifest of the same version.
	for _, manifest := range []*proof.Manifest{cmp.Or(current, next), next} {
		if err := WriteManifestFile(p.GetManifestVersionPath(manifest.Version), manifest); err != nil {
			return err
		}
	}
	return WriteManifestFile(p.ManifestPath(), next)
}

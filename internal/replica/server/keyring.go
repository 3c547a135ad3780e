package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const keyringFileName = storage.KeyringFileName

// keyringFile keeps the manifest and key epochs that a replica has learned, so
// that a restart does not revive a retired key or a revoked certificate. Its
// contents are signed, and peers present them again if it is lost.
type keyringFile struct {
	path    string
	keyring *proof.Keyring
	// revision is the last result of keyring.Revision.
	revision uint64
	// isDamaged is set from a failed verification, or a load without a checksum, until the next save.
	isDamaged bool
}

type keyringContents struct {
	Manifest    *proof.Manifest `json:"manifest"`
	EpochChains [][]byte        `json:"epoch_chains"`
}

// load verifies the file's contents and adds them to the keyring.
func (f *keyringFile) load() error {
	defer f.checkForChange()
	encoded, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	f.isDamaged = err != nil || storage.VerifyKeyring(encoded) != nil || !storage.HasKeyringChecksum(encoded)
	var contents keyringContents
	if err == nil {
		err = json.Unmarshal(encoded, &contents)
	}
	if err == nil && contents.Manifest != nil {
		err = f.keyring.UpdateManifest(contents.Manifest)
	}
	for _, chain := range contents.EpochChains {
		err = errors.Join(err, f.keyring.AddEpochChain(chain))
	}
	return err
}

// checkForChange reports whether the keyring has learned anything since the last call, or the file is damaged.
func (f *keyringFile) checkForChange() bool {
	previous := f.revision
	f.revision = f.keyring.Revision()
	return f.revision != previous || f.isDamaged
}

// maybeResolveConflict saves the committed manifest for the next start, if cause is a conflict with it.
func (f *keyringFile) maybeResolveConflict(cause error) error {
	conflict, isConflict := errors.AsType[*replica.ManifestConflictError](cause)
	if !isConflict {
		return nil
	}
	return f.save(conflict.Committed)
}

func (f *keyringFile) save(manifest *proof.Manifest) error {
	contents := keyringContents{Manifest: manifest}
	for ledger := range contents.Manifest.Ledgers {
		if chain := f.keyring.EncodeEpochChain(label.LedgerID(ledger)); len(chain) > 0 {
			contents.EpochChains = append(contents.EpochChains, chain)
		}
	}
	encoded, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	f.isDamaged = false
	return durable.ReplaceFile(f.path, storage.AddKeyringChecksum(encoded), 0o600)
}

// loadKeyProof adds the epoch chain at path to keyring; a key of the manifest has none.
// With it, a replica that has lost its data directory can still prove its key to its peers.
func loadKeyProof(keyring *proof.Keyring, path string) error {
	chain, err := os.ReadFile(path)
	if err == nil {
		err = keyring.AddEpochChain(chain)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("key proof %s: %w", path, err)
	}
	return nil
}

// saveKeyProof writes the epoch chain of the replica's ledger to keyProofPath, in case the operator installs none.
// A failure is only logged, since the data directory has the same chain.
func (s *server) saveKeyProof() {
	chain := s.identity.Keyring.EncodeEpochChain(s.identity.ID.Ledger)
	saved, _ := os.ReadFile(s.keyProofPath) // An unreadable file is replaced.
	if len(chain) == 0 || bytes.Equal(chain, saved) {
		return
	}
	err := durable.ReplaceFile(s.keyProofPath, chain, 0o600)
	if err != nil {
		s.logger.Error("cannot save the key proof", "path", s.keyProofPath, "error", err)
	}
}

// checkKeyProof warns unless the manifest or the key proof leads to the replica's key. It must
// precede keyringFile.load, because the data directory's copy of the proof can be lost.
// It is no error, since the peers normally supply the proof.
func (s *server) checkKeyProof(keyPath string) {
	key := identity.GetPublicKey(s.identity.Key)
	if expected, _ := s.identity.Keyring.CurrentKey(s.identity.ID); key != expected {
		s.logger.Warn("key_file has no key proof, so a lost disk can halt the ledger; "+
			"install the current key, and the proof that 'tessera ledger replace-key' writes for it",
			"key", key, "proven_key", expected, "key_proof_file", keyPath+identity.KeyProofSuffix)
	}
}

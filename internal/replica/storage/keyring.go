package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
)

const (
	// KeyringFileName has the key epochs that verify other ledgers' statements in the blocks.
	// A ledger that is destroyed cannot supply its epochs again, so every copy of the blocks needs the file.
	KeyringFileName = "keyring.json"
	// keyringChecksumField is the file's last field. Earlier releases omit and ignore it.
	keyringChecksumField = `,"crc32c":`
)

// AddKeyringChecksum returns the contents of the keyring file for a JSON object.
func AddKeyringChecksum(object []byte) []byte { return appendKeyringChecksum(object[:len(object)-1]) }

func appendKeyringChecksum(fields []byte) []byte {
	return fmt.Appendf(nil, "%s%s%d}", fields, keyringChecksumField, crc32.Checksum(fields, castagnoliTable))
}

// HasKeyringChecksum reports false for the keyring file of an earlier release.
func HasKeyringChecksum(contents []byte) bool {
	return bytes.Contains(contents, []byte(keyringChecksumField))
}

// VerifyKeyring returns ErrCorrupt if the contents of a keyring file are damaged.
func VerifyKeyring(contents []byte) error {
	offset := bytes.LastIndex(contents, []byte(keyringChecksumField))
	if !json.Valid(contents) || offset >= 0 && !bytes.Equal(contents, appendKeyringChecksum(contents[:offset])) {
		return fmt.Errorf("%w: %s is damaged", ErrCorrupt, KeyringFileName)
	}
	return nil
}

// readKeyring returns nil if directory has no keyring file.
func readKeyring(directory FS) ([]byte, error) {
	contents, err := readFile(directory, KeyringFileName, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return contents, VerifyKeyring(contents)
}

// keyringFields is a keyring file whose signatures are not verified. A replica loads each chain that verifies.
type keyringFields struct {
	Manifest    json.RawMessage `json:"manifest,omitempty"`
	EpochChains [][]byte        `json:"epoch_chains"`
}

func (f *keyringFields) parseManifestVersion() uint64 {
	var manifest struct {
		Version uint64 `json:"version"`
	}
	_ = json.Unmarshal(f.Manifest, &manifest) // A missing or damaged version counts as 0.
	return manifest.Version
}

// mergeKeyrings returns next with the chains that only previous has, because a replica rewrites a
// damaged or missing file without the epochs that it has lost. Either argument can be nil.
func mergeKeyrings(previous, next []byte, mergesManifest bool) ([]byte, error) {
	if next == nil {
		return previous, nil
	}
	var earlier, merged keyringFields
	if err := json.Unmarshal(next, &merged); err != nil {
		return nil, fmt.Errorf("%w: %s is damaged: %w", ErrCorrupt, KeyringFileName, err)
	}
	_ = json.Unmarshal(previous, &earlier) // It skips only the chains that cannot be decoded.
	isChanged := false
	// The chain of an admitted ledger verifies only with a manifest that lists that ledger.
	earlierVersion, nextVersion := earlier.parseManifestVersion(), merged.parseManifestVersion()
	if mergesManifest && (earlierVersion > nextVersion || earlierVersion > 0 && earlierVersion == nextVersion && !HasKeyringChecksum(next)) {
		isChanged = !bytes.Equal(merged.Manifest, earlier.Manifest)
		merged.Manifest = earlier.Manifest
	}
	for _, chain := range earlier.EpochChains {
		if !slices.ContainsFunc(merged.EpochChains, func(other []byte) bool { return bytes.HasPrefix(other, chain) }) {
			merged.EpochChains, isChanged = append(merged.EpochChains, chain), true
		}
	}
	if !isChanged {
		return next, nil
	}
	object, err := json.Marshal(merged)
	if err != nil {
		return nil, err
	}
	return AddKeyringChecksum(object), nil
}

// maybeWriteKeyring writes contents and reads them back, unless they are nil.
func maybeWriteKeyring(directory FS, contents []byte) error {
	if contents == nil {
		return nil
	}
	if err := replaceFile(directory, KeyringFileName, contents); err != nil {
		return err
	}
	_, err := readKeyring(directory)
	return err
}

// copyIntactKeyring copies the first intact keyring file of sources, if there is one, with the chains of the others.
func copyIntactKeyring(target FS, sources []FS) error {
	var merged []byte
	for _, source := range slices.Backward(sources) {
		contents, err := readKeyring(source)
		if err == nil {
			contents, err = mergeKeyrings(merged, contents, false) // A faulty replica can forge a manifest's version.
		}
		if ignoreDamage(err) != nil {
			return err
		}
		if err == nil {
			merged = contents
		}
	}
	return maybeWriteKeyring(target, merged)
}

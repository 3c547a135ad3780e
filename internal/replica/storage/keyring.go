package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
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

// copyIntactKeyring copies the first intact keyring file of sources, if there is one.
func copyIntactKeyring(target FS, sources []FS) error {
	for _, source := range sources {
		contents, err := readKeyring(source)
		if ignoreDamage(err) != nil {
			return err
		}
		if err == nil && contents != nil {
			return maybeWriteKeyring(target, contents)
		}
	}
	return nil
}

package storage

import (
	"errors"
	"io/fs"
)

const (
	// headsFileName has other ledgers' latest certificates, which outlast the blocks that delivered them.
	headsFileName = "HEADS"
	headsMagic    = "TSRH"
)

// ReadHeads returns the last argument of WriteHeads, or an error if the file is missing or damaged.
func (s *Store) ReadHeads() ([]byte, error) { return readHeads(s.directory) }

func readHeads(directory FS) ([]byte, error) {
	data, err := readFile(directory, headsFileName, 0)
	if err != nil {
		return nil, err
	}
	return parseEnvelope(headsFileName, headsMagic, data)
}

// WriteHeads durably replaces the file. One call at a time may run on any goroutine.
func (s *Store) WriteHeads(heads []byte) error { return writeHeads(s.directory, heads) }

func writeHeads(directory FS, heads []byte) error {
	return replaceFile(directory, headsFileName, encodeEnvelope(headsMagic, heads))
}

// copyHeads reports whether source has the file, and reads the copy back. Damage is an
// error, because no peer has the certificates after a restore of a whole ledger.
func copyHeads(source, target FS) (exists bool, err error) {
	heads, err := readHeads(source)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = writeHeads(target, heads)
	}
	if err == nil {
		_, err = readHeads(target)
	}
	return true, err
}

package storage

import (
	"errors"
	"io/fs"
)

// attestationFileName has the records of package statesync at fixed offsets. They have their own
// checksums, and peers supply a lost one again, so the file is not synced.
const attestationFileName = "ATTESTATIONS"

// ReadAttestations returns up to size bytes at offset. It is concurrent.
func (s *Store) ReadAttestations(offset int64, size int) ([]byte, error) {
	data, err := readFileRange(s.directory, attestationFileName, 0, offset, size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// WriteAttestation stores record at offset. It is concurrent.
func (s *Store) WriteAttestation(offset int64, record []byte) error {
	file, err := s.directory.Open(attestationFileName, ModeWrite)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(record, offset)
	return errors.Join(err, file.Close())
}

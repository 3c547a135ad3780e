package storage

import "encoding/json"

const (
	// RemoteRecordFileName has a RemoteRecord, from the first upload on.
	RemoteRecordFileName = "BUCKET"
	remoteRecordMagic    = "TSRU"
)

// RemoteRecord is a replica's copy of what its object storage has.
type RemoteRecord struct {
	Blocks HeightSet `json:"blocks"`
	// Root is opaque to this package.
	Root []byte `json:"root"`
}

// ReadRemoteRecord returns the zero value if the file is missing or damaged, because object storage has it too.
func ReadRemoteRecord(directory FS) (record RemoteRecord, err error) {
	data, err := readFile(directory, RemoteRecordFileName, 0)
	if err == nil {
		data, err = parseEnvelope(RemoteRecordFileName, remoteRecordMagic, data)
	}
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	return record, ignoreDamage(err)
}

// ReadRemoteRecord returns the last argument of WriteRemoteRecord.
func (s *Store) ReadRemoteRecord() (RemoteRecord, error) { return ReadRemoteRecord(s.directory) }

// WriteRemoteRecord durably replaces the file. One call at a time may run on any goroutine. A failure stops the Store.
func (s *Store) WriteRemoteRecord(record RemoteRecord) error {
	body, err := json.Marshal(record)
	if err == nil {
		err = replaceFile(s.directory, RemoteRecordFileName, encodeEnvelope(remoteRecordMagic, body))
	}
	return s.recordError(err)
}

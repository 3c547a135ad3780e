package storage

const (
	// headsFileName has other ledgers' latest certificates, which outlast the blocks that delivered them.
	headsFileName = "HEADS"
	headsMagic    = "TSRH"
)

// ReadHeads returns the last argument of WriteHeads, or an error if the file is missing or damaged.
func (s *Store) ReadHeads() ([]byte, error) {
	data, err := readFile(s.directory, headsFileName, 0)
	if err != nil {
		return nil, err
	}
	return parseEnvelope(headsFileName, headsMagic, data)
}

// WriteHeads durably replaces the file. One call at a time may run on any goroutine.
func (s *Store) WriteHeads(heads []byte) error {
	return replaceFile(s.directory, headsFileName, encodeEnvelope(headsMagic, heads))
}

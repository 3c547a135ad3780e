package storage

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

// copyHeads leaves target unchanged if the file of source is missing or damaged. The replica's peers have copies.
func copyHeads(source, target FS) error {
	heads, err := readHeads(source)
	if err != nil {
		return ignoreDamage(err)
	}
	return writeHeads(target, heads)
}

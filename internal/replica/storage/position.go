package storage

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// positionFileName holds the end of the synced log. It is rewritten in the page
// cache after each sync, so it survives the process even though the marker is
// still in the append buffer. It also exposes a truncated or deleted segment.
// After a power loss it may be stale, but it is never ahead of the log.
const positionFileName = "SYNCED"

type syncedPosition struct {
	firstHeight, salt uint64
	offset            int64
}

func (s *Store) writePosition(offset int64) error {
	body := make([]byte, 0, 24)
	for _, value := range [...]uint64{s.active.firstHeight, s.active.salt, uint64(offset)} {
		body = binary.BigEndian.AppendUint64(body, value)
	}
	s.positionSynced = false
	_, err := s.positionFile.WriteAt(encodeEnvelope(positionMagic, body), 0)
	return err
}

// readPosition returns the zero position if the file is empty or invalid.
func readPosition(file File) (syncedPosition, error) {
	data, err := readRange(file, 0, pageBytes)
	body, _ := parseEnvelope(positionFileName, positionMagic, data)
	reader := codec.NewReader(body)
	return syncedPosition{reader.ReadUint64(), reader.ReadUint64(), int64(reader.ReadUint64())}, err
}

// isAfter reports whether the position is beyond the valid prefix of last.
func (p syncedPosition) isAfter(last *segment) bool {
	return p.firstHeight > last.firstHeight || (p.salt == last.salt && p.offset > last.sizeBytes)
}

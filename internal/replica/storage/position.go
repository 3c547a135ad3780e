package storage

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// positionFileName holds the end of the synced log. It is rewritten in the page
// cache after each sync, so it survives the process even though the marker is
// still in the append buffer. It also exposes a truncated or deleted segment.
// After a power loss it may be stale, but it is never ahead of the log.
const positionFileName = "SYNCED"

// positionCopyOffset locates a second copy of the position in another sector.
// Without a valid copy a truncated log looks complete, so the replica must recover.
const positionCopyOffset = pageBytes / 2

type syncedPosition struct {
	firstHeight, salt uint64
	offset            int64
	// Without a valid copy, the fields above are zero.
	hasValidCopy, hasDamagedCopy bool
}

func (s *Store) writePosition(offset int64) error {
	body := make([]byte, 0, 24)
	for _, value := range [...]uint64{s.active.firstHeight, s.active.salt, uint64(offset)} {
		body = binary.BigEndian.AppendUint64(body, value)
	}
	s.positionSynced = false
	envelope := encodeEnvelope(positionMagic, body)
	copy(s.positionBuffer[:], envelope)
	_, err := s.positionFile.WriteAt(append(s.positionBuffer[:positionCopyOffset], envelope...), 0)
	return err
}

// readPositionFile returns the first valid copy.
func readPositionFile(directory FS) (position syncedPosition, err error) {
	data, err := readFileRange(directory, positionFileName, 0, 0, pageBytes)
	for _, offset := range [...]int{positionCopyOffset, 0} {
		if offset >= len(data) {
			continue // Earlier versions write only the first copy.
		}
		body, copyErr := parseEnvelope(positionFileName, positionMagic, data[offset:])
		if errors.Is(copyErr, ErrVersion) {
			return position, copyErr
		}
		if copyErr != nil {
			position.hasDamagedCopy = true
			continue
		}
		reader := codec.NewReader(body)
		position.firstHeight, position.salt, position.offset = reader.ReadUint64(), reader.ReadUint64(), int64(reader.ReadUint64())
		position.hasValidCopy = true
	}
	return position, ignoreDamage(err)
}

// checkPosition discards the state if the position is lost. Open syncs a position
// before it writes a marker, so only a log that was never opened may have none.
func (s *Store) checkPosition(position syncedPosition, last *segmentScan) error {
	if position.hasValidCopy && position.hasDamagedCopy {
		s.logger.Warn("one of the two copies of the synced position is damaged; rewriting it", "file", positionFileName)
	}
	wasOpened := last.hasMarker || last.segment.firstHeight > 1
	if position.hasValidCopy || s.damage != "" || (!wasOpened && !last.damaged) {
		return nil
	}
	return s.discardState(positionFileName + " is damaged or missing, so the log may be truncated")
}

// getSyncedBytes returns how much of last, the highest segment found, is known to
// have been synced. If a higher segment is missing, that is more than any file has.
func (p syncedPosition) getSyncedBytes(last *segment) int64 {
	switch {
	case p.firstHeight > last.firstHeight:
		return math.MaxInt64
	case p.salt == last.salt:
		return p.offset
	default:
		return 0
	}
}

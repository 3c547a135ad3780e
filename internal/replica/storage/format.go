package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// FormatVersion is the version of the files that this package writes. It reads earlier ones too.
// It also rises with the execution rules, so that a release refuses blocks that it cannot execute.
const FormatVersion = 4

// Errors of a Store, for errors.Is.
var (
	ErrLocked      = errors.New("data directory is locked by another process")
	ErrExists      = errors.New("data directory is not empty")
	ErrVersion     = errors.New("unsupported storage format version")
	ErrIdentity    = errors.New("data directory belongs to another ledger")
	ErrCorrupt     = storagetypes.ErrCorrupt
	ErrNotFound    = storagetypes.ErrNotFound
	ErrPruned      = storagetypes.ErrPruned
	ErrUnavailable = storagetypes.ErrUnavailable
	ErrSequence    = errors.New("height is out of sequence")
)

// A file's magic string names its type.
const (
	segmentMagic  = "TSRL"
	indexMagic    = "TSRI"
	snapshotMagic = "TSRS"
	positionMagic = "TSRP"
	recoveryMagic = "TSRR"
)

const (
	segmentSuffix  = ".log"
	indexSuffix    = ".index"
	snapshotSuffix = ".snapshot"

	downloadFileName = "snapshot.download"

	checksumBytes       = 4
	envelopePrefixBytes = 12
	envelopeBytes       = envelopePrefixBytes + checksumBytes
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func formatFileName(height uint64, suffix string) string {
	return fmt.Sprintf("%020d%s", height, suffix)
}

// parseHeight reverses formatFileName without a suffix.
func parseHeight(digits string) (height uint64, isHeight bool) {
	const heightDigits = 20
	height, err := strconv.ParseUint(digits, 10, 64)
	return height, err == nil && height > 0 && len(digits) == heightDigits
}

// parseFileHeights returns the heights in those names that have suffix.
func parseFileHeights(names []string, suffix string) []uint64 {
	var heights []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, suffix)
		if !hasSuffix {
			continue
		}
		height, isHeight := parseHeight(digits)
		if isHeight {
			heights = append(heights, height)
		}
	}
	return heights
}

// findSnapshotHeight returns the height of the latest snapshot in names, or 0.
func findSnapshotHeight(names []string) uint64 {
	return slices.Max(append(parseFileHeights(names, snapshotSuffix), 0))
}

// appendChecksum appends the checksum of buffer[start:].
func appendChecksum(buffer []byte, start int) []byte {
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoliTable))
}

// stripChecksum reverses appendChecksum.
func stripChecksum(data []byte) (body []byte, valid bool) {
	if len(data) < checksumBytes {
		return nil, false
	}
	body = data[:len(data)-checksumBytes]
	return body, crc32.Checksum(body, castagnoliTable) == binary.BigEndian.Uint32(data[len(body):])
}

// encodeEnvelope returns what every file starts with: magic, version, body
// length, body and checksum. This layout is the same in all versions.
func encodeEnvelope(magic string, body []byte) []byte {
	return encodeVersionedEnvelope(magic, FormatVersion, body)
}

func encodeVersionedEnvelope(magic string, version uint32, body []byte) []byte {
	buffer := binary.BigEndian.AppendUint32([]byte(magic), version)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(body)))
	return appendChecksum(append(buffer, body...), 0)
}

// parseEnvelope returns the body of the envelope at the start of data, which is
// from the file called name.
func parseEnvelope(name, magic string, data []byte) ([]byte, error) {
	if len(data) >= envelopeBytes && string(data[:len(magic)]) == magic {
		size := min(envelopeBytes+int(binary.BigEndian.Uint32(data[8:])), len(data))
		if envelope, valid := stripChecksum(data[:size]); valid {
			if version := parseEnvelopeVersion(data); version == 0 || version > FormatVersion {
				return nil, fmt.Errorf("%w: %s has version %d, expected 1 to %d", ErrVersion, name, version, FormatVersion)
			}
			return envelope[envelopePrefixBytes:], nil
		}
	}
	return nil, fmt.Errorf("%w: %s has an invalid header", ErrCorrupt, name)
}

// parseEnvelopeVersion requires data to start with a valid envelope.
func parseEnvelopeVersion(data []byte) uint32 { return binary.BigEndian.Uint32(data[4:]) }

// wrapAsCorrupt makes err match ErrCorrupt.
func wrapAsCorrupt(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

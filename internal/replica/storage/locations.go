package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

const locationBytes = 16 + checksumBytes

// memoryIndex locates the commits of a segment that has no index file yet. It only
// grows, so a copy of the struct is a consistent view.
type memoryIndex struct{ locations []commitLocation }

// fileIndex is the part of an immutable index file that stays in memory.
type fileIndex struct {
	name            string
	locationsOffset int64
}

// encodeIndexFile returns the index file of a segment that has a memoryIndex.
func encodeIndexFile(source *segment) []byte {
	locations := source.memoryIndex.locations
	var header []byte
	for _, value := range []uint64{source.firstHeight, source.salt, uint64(source.firstTime), uint64(source.lastTime)} {
		header = binary.BigEndian.AppendUint64(header, value)
	}
	header = binary.BigEndian.AppendUint32(header, uint32(source.sizeBytes))
	header = binary.BigEndian.AppendUint32(header, uint32(len(locations)))
	data := slices.Grow(encodeEnvelope(indexMagic, header), len(locations)*locationBytes)
	for _, location := range locations {
		for _, value := range [...]uint32{location.block.offset, location.block.size, location.commit.offset, location.commit.size} {
			data = binary.BigEndian.AppendUint32(data, value)
		}
		data = appendChecksum(data, len(data)+checksumBytes-locationBytes)
	}
	return data
}

// parseIndexHeader returns the segment that the start of an index file describes.
func parseIndexHeader(data []byte, firstHeight uint64) (*segment, error) {
	index := &fileIndex{name: formatFileName(firstHeight, indexSuffix)}
	header, err := parseEnvelope(index.name, indexMagic, data)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(header)
	indexed := &segment{
		firstHeight: reader.ReadUint64(), salt: reader.ReadUint64(),
		firstTime: int64(reader.ReadUint64()), lastTime: int64(reader.ReadUint64()),
		sizeBytes: int64(reader.ReadUint32()), commitCount: int(reader.ReadUint32()), fileIndex: index,
	}
	// In format version 1 the header continues with a table of postings, which follow the locations.
	if reader.Err() != nil || indexed.firstHeight != firstHeight {
		return nil, fmt.Errorf("%w: %s does not describe the segment at height %d", ErrCorrupt, index.name, firstHeight)
	}
	index.locationsOffset = int64(envelopeBytes + len(header))
	return indexed, nil
}

// loadIndexedSegment describes a segment from its index file.
func loadIndexedSegment(directory FS, firstHeight uint64) (*segment, error) {
	name := formatFileName(firstHeight, indexSuffix)
	size, err := readFileSize(directory, name)
	if err != nil {
		return nil, err
	}
	const minFileBytesPerHeaderByte = 1000 // in format version 1
	data, err := readFileRange(directory, name, 0, 0, pageBytes+int(size)/minFileBytesPerHeaderByte)
	if err != nil {
		return nil, err
	}
	return parseIndexHeader(data, firstHeight)
}

// readChecked reads up to size bytes that end with their checksum.
func (f *fileIndex) readChecked(directory FS, offset int64, size int) ([]byte, error) {
	data, err := readFileRange(directory, f.name, 0, offset, size)
	if err != nil {
		return nil, err
	}
	body, valid := stripChecksum(data)
	if !valid || len(body) == 0 {
		return nil, fmt.Errorf("%w: checksum mismatch in %s at offset %d", ErrCorrupt, f.name, offset)
	}
	return body, nil
}

func (f *fileIndex) readLocation(directory FS, position int) (commitLocation, error) {
	data, err := f.readChecked(directory, f.locationsOffset+int64(position)*locationBytes, locationBytes)
	return parseLocation(data), err
}

func parseLocation(data []byte) commitLocation {
	reader := codec.NewReader(data)
	return commitLocation{readExtent(&reader), readExtent(&reader)}
}

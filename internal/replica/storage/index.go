package storage

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

const (
	fingerprintBytes = 4
	locationBytes    = 16 + checksumBytes
	// A posting is a fingerprint and the position of a commit in its segment.
	postingBytes     = fingerprintBytes + 2
	postingsPerPage  = (pageBytes - checksumBytes) / postingBytes
	postingPageBytes = postingsPerPage*postingBytes + checksumBytes
)

// memoryIndex indexes a segment that has no index file yet. It only grows, so a
// copy of the struct is a consistent view. Lookups scan it, which keeps hashing
// and sorting off the commit path.
type memoryIndex struct {
	locations    []commitLocation
	fingerprints [][]uint32 // by commit, so that growth copies none
}

func (m *memoryIndex) addCommit(location commitLocation, encoded []byte) {
	fingerprints := make([]uint32, len(encoded)/fingerprintBytes)
	for index := range fingerprints {
		fingerprints[index] = binary.BigEndian.Uint32(encoded[index*fingerprintBytes:])
	}
	m.locations, m.fingerprints = append(m.locations, location), append(m.fingerprints, fingerprints)
}

// findPositions returns the ascending positions of the commits with fingerprint.
func (m *memoryIndex) findPositions(fingerprint uint32) []int {
	var positions []int
	for position, fingerprints := range m.fingerprints {
		if slices.Contains(fingerprints, fingerprint) {
			positions = append(positions, position)
		}
	}
	return positions
}

// radixOffsets holds a count for each value of a byte, and then its next output index.
type radixOffsets [256]uint32

func (o *radixOffsets) convertCountsToStarts() {
	var start uint32
	for digit := range o {
		o[digit], start = start, start+o[digit]
	}
}

// sortPostings returns the distinct values of fingerprint<<16 | position in
// ascending order. It partitions them by the fingerprint's high byte, so that the
// other passes of the radix sort stay in the processor's cache.
func (m *memoryIndex) sortPostings() []uint64 {
	var offsets radixOffsets
	postingCount := 0
	for _, fingerprints := range m.fingerprints {
		postingCount += len(fingerprints)
		for _, fingerprint := range fingerprints {
			offsets[fingerprint>>24]++
		}
	}
	postings, scratch := make([]uint64, postingCount), make([]uint64, slices.Max(offsets[:]))
	offsets.convertCountsToStarts()
	for position, fingerprints := range m.fingerprints {
		for _, fingerprint := range fingerprints {
			postings[offsets[fingerprint>>24]] = uint64(fingerprint)<<16 | uint64(position)
			offsets[fingerprint>>24]++
		}
	}
	var start uint32
	for _, end := range &offsets {
		partition, sorted := postings[start:end], scratch[:end-start]
		sortByByte(sorted, partition, 16)
		sortByByte(partition, sorted, 24)
		sortByByte(sorted, partition, 32)
		copy(partition, sorted)
		start = end
	}
	return slices.Compact(postings)
}

// sortByByte is a stable counting sort on the 8 bits from shift.
func sortByByte(destination, source []uint64, shift uint8) {
	var offsets radixOffsets
	for _, posting := range source {
		offsets[uint8(posting>>shift)]++
	}
	offsets.convertCountsToStarts()
	for _, posting := range source {
		digit := uint8(posting >> shift)
		destination[offsets[digit]] = posting
		offsets[digit]++
	}
}

// fileIndex is the part of an immutable index file that stays in memory.
type fileIndex struct {
	name             string
	locationsOffset  int64
	postingsOffset   int64
	lastFingerprints []uint32 // of each page of postings
}

// encodeIndexFile returns the index file of a segment that has a memoryIndex.
func encodeIndexFile(source *segment) []byte {
	postings := source.memoryIndex.sortPostings()
	locations := source.memoryIndex.locations
	var header []byte
	for _, value := range []uint64{source.firstHeight, source.salt, uint64(source.firstTime), uint64(source.lastTime)} {
		header = binary.BigEndian.AppendUint64(header, value)
	}
	header = binary.BigEndian.AppendUint32(header, uint32(source.sizeBytes))
	header = binary.BigEndian.AppendUint32(header, uint32(len(locations)))
	for page := range slices.Chunk(postings, postingsPerPage) {
		header = binary.BigEndian.AppendUint32(header, uint32(page[len(page)-1]>>16))
	}
	data := slices.Grow(encodeEnvelope(indexMagic, header), len(locations)*locationBytes+len(postings)*postingBytes+len(header))
	for _, location := range locations {
		for _, value := range [...]uint32{location.block.offset, location.block.size, location.commit.offset, location.commit.size} {
			data = binary.BigEndian.AppendUint32(data, value)
		}
		data = appendChecksum(data, len(data)+checksumBytes-locationBytes)
	}
	for page := range slices.Chunk(postings, postingsPerPage) {
		start := len(data)
		for _, posting := range page {
			data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(data, uint32(posting>>16)), uint16(posting))
		}
		data = appendChecksum(data, start)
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
	for reader.Len() > 0 {
		index.lastFingerprints = append(index.lastFingerprints, reader.ReadUint32())
	}
	if reader.Finish() != nil || indexed.firstHeight != firstHeight {
		return nil, fmt.Errorf("%w: %s does not describe the segment at height %d", ErrCorrupt, index.name, firstHeight)
	}
	index.locationsOffset = int64(envelopeBytes + len(header))
	index.postingsOffset = index.locationsOffset + int64(indexed.commitCount)*locationBytes
	return indexed, nil
}

// loadIndexedSegment describes a segment from its index file.
func loadIndexedSegment(directory FS, firstHeight uint64) (*segment, error) {
	name := formatFileName(firstHeight, indexSuffix)
	size, err := readFileSize(directory, name)
	if err != nil {
		return nil, err
	}
	data, err := readFileRange(directory, name, 0, 0, pageBytes+int(size)/postingPageBytes*fingerprintBytes)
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
	reader := codec.NewReader(data)
	return commitLocation{extent{reader.ReadUint32(), reader.ReadUint32()}, extent{reader.ReadUint32(), reader.ReadUint32()}}, err
}

// findPositions returns the ascending positions of the commits with fingerprint.
func (f *fileIndex) findPositions(directory FS, fingerprint uint32) ([]int, error) {
	var positions []int
	pageIndex, _ := slices.BinarySearch(f.lastFingerprints, fingerprint)
	for ; pageIndex < len(f.lastFingerprints); pageIndex++ {
		page, err := f.readChecked(directory, f.postingsOffset+int64(pageIndex)*postingPageBytes, postingPageBytes)
		if err != nil {
			return nil, err
		}
		first := sort.Search(len(page)/postingBytes, func(index int) bool {
			return binary.BigEndian.Uint32(page[index*postingBytes:]) >= fingerprint
		})
		for page = page[first*postingBytes:]; len(page) >= postingBytes; page = page[postingBytes:] {
			if binary.BigEndian.Uint32(page) != fingerprint {
				return positions, nil
			}
			positions = append(positions, int(binary.BigEndian.Uint16(page[fingerprintBytes:])))
		}
	}
	return positions, nil
}

package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// MaxSegmentCommits limits a segment, and so the memory of its index.
const MaxSegmentCommits = 1 << 16

// segment describes one log or archive file, which commits consecutive heights. Once
// it is in a Store, the Store's mutex guards it.
type segment struct {
	firstHeight         uint64
	commitCount         int
	firstTime, lastTime int64
	salt                uint64
	sizeBytes           int64
	// archiveName is empty for a log file, which has exactly one of the two indexes.
	archiveName string
	memoryIndex *memoryIndex
	fileIndex   *fileIndex
	// needsRescan is set when a read finds damage in the segment or its index.
	needsRescan bool
	// skipsCompaction is set if a finished archive file has the segment's blocks, or if their encoding has failed its verification.
	skipsCompaction bool
	// isStoredRemotely is set by EvictSegment.
	isStoredRemotely bool
}

// commitLocation locates the two records of a committed height.
type commitLocation struct{ block, commit extent }

func (s *segment) isArchived() bool  { return s.archiveName != "" }
func (s *segment) logName() string   { return formatFileName(s.firstHeight, segmentSuffix) }
func (s *segment) indexName() string { return formatFileName(s.firstHeight, indexSuffix) }

// endHeight returns the height after the segment's last commit.
func (s *segment) endHeight() uint64 { return s.firstHeight + uint64(s.commitCount) }

// limitCommits hides the commits from endHeight on, which a later segment holds.
func (s *segment) limitCommits(endHeight uint64) {
	s.commitCount = int(min(s.endHeight(), endHeight) - s.firstHeight)
}

func (s *segment) addCommit(location commitLocation, commit record) {
	if s.commitCount == 0 {
		s.firstTime = commit.time
	}
	s.lastTime = commit.time
	s.commitCount++
	s.memoryIndex.locations = append(s.memoryIndex.locations, location)
}

// estimateBytes returns the size of commitCount average commits, at least 1.
func (s *segment) estimateBytes(commitCount uint64) int64 {
	return 1 + s.sizeBytes*int64(commitCount)/int64(s.commitCount)
}

// generateSalt returns a value that no client can predict, and on which no behavior depends.
func generateSalt() uint64 {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	return binary.BigEndian.Uint64(salt[:])
}

// createSegment starts a segment under its temporary name.
func createSegment(directory FS, firstHeight uint64, identity string) (*segment, *appender, error) {
	created := &segment{firstHeight: firstHeight, salt: generateSalt(), memoryIndex: &memoryIndex{}}
	output, err := createAppender(directory, created.logName()+temporarySuffix)
	if err != nil {
		return nil, nil, err
	}
	header := codec.AppendString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, created.salt), firstHeight), identity)
	output.appendBytes(encodeEnvelope(segmentMagic, header))
	return created, output, nil
}

// publishSegment gives a segment from createSegment its final name.
func publishSegment(directory FS, created *segment, output *appender) error {
	created.sizeBytes = output.size()
	return output.publishFile(directory, created.logName()+temporarySuffix, created.logName())
}

// segmentScan is the content of the valid prefix of a segment file.
type segmentScan struct {
	recordScan
	segment       *segment
	identity      string
	formatVersion uint32
	// damaged reports that the file itself proves that damage follows the prefix.
	damaged bool
	// invalidBytes is the size of what follows the prefix, without the padding.
	invalidBytes int
}

func scanSegmentFile(directory FS, firstHeight uint64) (*segmentScan, error) {
	data, isComplete, err := readAvailablePages(directory, formatFileName(firstHeight, segmentSuffix))
	if err != nil {
		return nil, err
	}
	scan, err := scanSegment(data, firstHeight)
	if err == nil && !isComplete {
		scan.damaged = true
	}
	return scan, err
}

func scanSegment(data []byte, firstHeight uint64) (*segmentScan, error) {
	scanned := &segment{firstHeight: firstHeight, memoryIndex: &memoryIndex{}}
	scan := &segmentScan{segment: scanned, damaged: true}
	header, err := parseEnvelope(scanned.logName(), segmentMagic, data)
	if errors.Is(err, ErrVersion) {
		return nil, err
	}
	reader := codec.NewReader(header)
	salt, headerHeight, identity := reader.ReadUint64(), reader.ReadUint64(), reader.ReadBytes()
	if reader.Finish() == nil && headerHeight == firstHeight {
		records, isInSequence := scanRecords(data, int64(envelopeBytes+len(header)), salt, scanned.maybeAddCommit)
		scanned.salt, scanned.sizeBytes, scan.identity, scan.recordScan = salt, records.endOffset, string(identity), records
		scan.damaged = !isInSequence || provesDamage(data, int(scanned.sizeBytes), salt)
		scan.state, scan.formatVersion = bytes.Clone(scan.state), parseEnvelopeVersion(data)
	}
	scan.invalidBytes = len(bytes.TrimRight(data[scanned.sizeBytes:], "\x00"))
	return scan, nil
}

// maybeAddCommit adds commit if it has a block and continues s.
func (s *segment) maybeAddCommit(location commitLocation, commit record) (isAdded bool) {
	if location.block.size == 0 || commit.height != s.endHeight() || s.commitCount == MaxSegmentCommits {
		return false
	}
	s.addCommit(location, commit)
	return true
}

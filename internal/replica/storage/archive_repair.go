package storage

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// verifyArchiveFile reports whether every byte of an archive file is intact. It reads one
// frame at a time, because a read of the whole file would delay the syncs of the log.
func verifyArchiveFile(directory FS, archived *segment) (isIntact bool, err error) {
	file, err := directory.Open(archived.archiveName, ModeDirect)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	data, err := readRange(file, 0, pageBytes)
	if err != nil {
		return false, err
	}
	header, err := parseEnvelope(archived.archiveName, archiveMagic, data)
	if err != nil {
		return false, err
	}
	offset := int64(envelopeBytes + len(header))
	for data = data[offset:]; len(data) >= recordHeaderBytes; {
		// Each read includes the header of the next record, or the trailer.
		data, err = readRange(file, offset, int(min(int64(parseRecordSize(data)), archived.sizeBytes))+recordHeaderBytes)
		r, location, valid := parseRecord(data, archived.salt, uint32(offset))
		if !valid {
			return false, err
		}
		data, offset = data[location.size:], location.end()
		if r.kind == recordFrameTable {
			return bytes.Equal(data, location.appendTo(nil)), nil
		}
	}
	return false, nil
}

// repairArchiveFile replaces a damaged file by one for each run of intact frames. The heights
// that are lost become gaps. After a crash, Open prefers the damaged file to a partial set of copies.
func (s *Store) repairArchiveFile(damaged *segment) error {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	entries, isReadable, err := s.salvageArchiveFile(damaged)
	if err != nil {
		return err
	}
	copies, err := s.writeGroups(groupEntries(entries, damaged.firstHeight, damaged.endHeight()))
	if err != nil {
		return err
	}
	s.replaceClosedSegments([]*segment{damaged}, copies...)
	s.logger.Error("an archive file is damaged; its intact blocks are kept",
		"file", damaged.archiveName, "missing_block_count", damaged.commitCount-countCommits(copies))
	if !isReadable {
		return s.quarantineFile(damaged.archiveName)
	}
	return s.removeSegmentFiles(damaged)
}

// salvageArchiveFile returns the entries of the intact frames in ascending order. A missing file has none.
func (s *Store) salvageArchiveFile(damaged *segment) (entries []storagetypes.Entry, isReadable bool, err error) {
	data, isReadable, err := readAvailablePages(s.volumes, damaged.archiveName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	for offset := findNextRecord(data, 0, damaged); offset >= 0; {
		frame, location, _ := parseRecord(data[offset:], damaged.salt, uint32(offset))
		decoded, err := compaction.DecodeFrame(frame.fields[0])
		if err != nil {
			return nil, false, err
		}
		entries = append(entries, decoded...)
		offset = findNextRecord(data, int(location.end()), damaged)
	}
	slices.SortFunc(entries, func(first, second storagetypes.Entry) int { return cmp.Compare(first.Height, second.Height) })
	return entries, isReadable, nil
}

package storage

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	archiveMagic  = "TSRC"
	archiveSuffix = ".archive"
	// maxFrameBytes bounds the size at which a frame ends, before compression. A read decodes one frame.
	maxFrameBytes = 4 << 20
	// archiveTrailerBytes is the size of the extent of the frame table, which ends the file.
	archiveTrailerBytes = 8
)

// isArchiveName reports whether name is that of an archive file, finished or not.
func isArchiveName(name string) bool {
	fields, hasSuffix := strings.CutSuffix(strings.TrimSuffix(name, temporarySuffix), archiveSuffix)
	height, _, _ := strings.Cut(fields, "_")
	_, isHeight := parseHeight(height)
	return hasSuffix && isHeight
}

// formatTemporaryArchiveName has the salt, because a repair may write heights that an obsolete file also has.
func formatTemporaryArchiveName(s *segment) string {
	return formatFileName(s.firstHeight, fmt.Sprintf("_%016x%s%s", s.salt, archiveSuffix, temporarySuffix))
}

// formatArchiveName returns a whole segment description, so that Open reads no archive file for it.
func formatArchiveName(s *segment) string {
	return fmt.Sprintf("%020d_%d_%d_%d_%d_%016x%s", s.firstHeight, s.commitCount, uint64(s.firstTime), uint64(s.lastTime), s.sizeBytes, s.salt, archiveSuffix)
}

// parseArchiveNames describes the archive files among names.
func parseArchiveNames(names []string) (archived []*segment) {
	for _, name := range names {
		described := parseArchiveName(name)
		if described != nil {
			archived = append(archived, described)
		}
	}
	return archived
}

// parseArchiveName returns nil for the name of any other file. It avoids fmt.Sscanf, which would be a third of the time of Open.
func parseArchiveName(name string) *segment {
	fields, isValid := strings.CutSuffix(name, archiveSuffix)
	if !isValid {
		return nil
	}
	parseField := func(base int) uint64 {
		var field string
		field, fields, _ = strings.Cut(fields, "_")
		value, err := strconv.ParseUint(field, base, 64)
		isValid = isValid && err == nil
		return value
	}
	s := &segment{
		firstHeight: parseField(10), commitCount: int(parseField(10)), firstTime: int64(parseField(10)), lastTime: int64(parseField(10)),
		sizeBytes: int64(parseField(10)), salt: parseField(16), archiveName: name,
	}
	if !isValid || fields != "" || s.firstHeight == 0 || s.commitCount <= 0 || s.sizeBytes <= archiveTrailerBytes {
		return nil
	}
	return s
}

package storage

// firstReleaseFileName marks a directory that release b3ceb6e created, and left without a block.
// The upgrade replaces its only segment, whose version showed that.
const firstReleaseFileName = "FORMAT1"

func (s *Store) maybeMarkFirstRelease(scan *segmentScan) error {
	if scan.formatVersion != 1 || s.active.endHeight() != 1 {
		return nil
	}
	s.isFromFirstRelease = true
	return replaceFile(s.directory, firstReleaseFileName, nil)
}

// IsFromFirstRelease reports whether release b3ceb6e created the directory. It is valid only before the first block.
func (s *Store) IsFromFirstRelease() bool { return s.isFromFirstRelease }

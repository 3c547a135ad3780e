package storage

import "cmp"

// recordScan pairs the blocks and commits of consecutive log records, for a restart and for a salvage.
type recordScan struct {
	endOffset     int64
	state         []byte
	pendingBlocks map[uint64]extent
	// replacements have no lock. Each replaces a pending block only with its commit, so that an interrupted write loses no synced lock.
	replacements map[uint64]extent
	hasMarker    bool
}

// scanRecords reads data from offset up to the first invalid record. It stops earlier, with isInSequence false, at a record
// that no log has or that acceptCommit refuses. The block's extent is zero for a commit whose block the scan has not read.
func scanRecords(data []byte, offset int64, salt uint64, acceptCommit func(commitLocation, record) bool) (s recordScan, isInSequence bool) {
	s = recordScan{endOffset: offset, pendingBlocks: map[uint64]extent{}, replacements: map[uint64]extent{}}
	for {
		r, location, valid := parseRecord(data[s.endOffset:], salt, uint32(s.endOffset))
		if !valid {
			return s, true
		}
		switch r.kind {
		case recordMarker:
			s.hasMarker = true
		case recordState:
			s.state = r.fields[0]
		case recordBlock:
			if _, isPending := s.pendingBlocks[r.height]; isPending && len(r.fields[1]) == 0 {
				s.replacements[r.height] = location
			} else {
				s.pendingBlocks[r.height] = location
				delete(s.replacements, r.height)
			}
		case recordCommit:
			if !acceptCommit(commitLocation{cmp.Or(s.replacements[r.height], s.pendingBlocks[r.height]), location}, r) {
				return s, false
			}
			delete(s.pendingBlocks, r.height)
			delete(s.replacements, r.height)
		default:
			return s, false
		}
		s.endOffset = location.end()
	}
}

package storage

// recordScan pairs the blocks and commits of consecutive log records, for a restart and for a salvage.
type recordScan struct {
	endOffset   int64
	state       []byte
	uncommitted uncommittedBlocks
	hasMarker   bool
}

// scanRecords reads data from offset up to the first invalid record. It stops earlier, with isInSequence false, at a record
// that no log has or that acceptCommit refuses. The block's extent is zero for a commit whose block the scan has not read.
func scanRecords(data []byte, offset int64, salt uint64, acceptCommit func(commitLocation, record) bool) (s recordScan, isInSequence bool) {
	s = recordScan{endOffset: offset}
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
			// The state records of earlier releases have no locations.
			if r.fields[1] != nil && !s.uncommitted.decodeLocations(r.fields[1], location.offset) {
				return s, false
			}
		case recordBlock:
			s.uncommitted.addBlock(blockRecord{height: r.height, location: location}, r.fields[1] != nil)
		case recordCommit:
			if !acceptCommit(commitLocation{s.uncommitted.findBlock(r.height).location, location}, r) {
				return s, false
			}
			s.uncommitted.commitBlock(r.height)
		default:
			return s, false
		}
		s.endOffset = location.end()
	}
}

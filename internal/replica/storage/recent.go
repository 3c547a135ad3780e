package storage

import "time"

// Commits leave memory at maxRecentAge, unless all of them take less than minRecentBytes. The memory of
// replicas that share a congested disk thus follows their total rate, and not their number.
const (
	maxRecentAge   = 10 * time.Second
	minRecentBytes = maxFrameBytes
)

// recentCommit is the two records of a committed height.
type recentCommit struct{ block, commit record }

func (c *recentCommit) countBytes() int64 {
	return int64(c.block.countFieldBytes() + c.commit.countFieldBytes())
}

// recentCommits keeps the latest commits in memory until a compaction has encoded them,
// so that neither it nor a reader of new blocks reads the log back. The Store's mutex guards it.
type recentCommits struct {
	commits   []recentCommit // ascending and consecutive
	sizeBytes int64
}

// addCommit removes the oldest commits beyond limitBytes and maxRecentAge.
func (r *recentCommits) addCommit(block, commit record, limitBytes int64) {
	added := recentCommit{block, commit}
	if added.block.height != commit.height {
		return // An earlier process has appended the block.
	}
	_, isConsecutive := r.findRecord(commit.height-1, recordCommit)
	if !isConsecutive {
		r.removeBelow(commit.height)
	}
	r.commits, r.sizeBytes = append(r.commits, added), r.sizeBytes+added.countBytes()
	for len(r.commits) > 0 {
		oldest := &r.commits[0].commit
		isExpired := r.sizeBytes >= minRecentBytes && commit.time-oldest.time > maxRecentAge.Microseconds()
		if !isExpired && r.sizeBytes < limitBytes {
			return
		}
		r.removeBelow(oldest.height + 1)
	}
}

func (r *recentCommits) removeBelow(height uint64) {
	for len(r.commits) > 0 && r.commits[0].commit.height < height {
		r.sizeBytes -= r.commits[0].countBytes()
		r.commits[0] = recentCommit{}
		r.commits = r.commits[1:]
	}
}

func (r *recentCommits) findRecord(height uint64, kind recordKind) (found record, isFound bool) {
	if len(r.commits) == 0 || height-r.commits[0].commit.height >= uint64(len(r.commits)) {
		return record{}, false
	}
	recent := &r.commits[height-r.commits[0].commit.height]
	if kind == recordBlock {
		return recent.block, true
	}
	return recent.commit, true
}

func (s *Store) findRecentRecord(height uint64, kind recordKind) (found record, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if block := s.uncommitted.findBlock(height).content; kind == recordBlock && block.kind == kind {
		return block, true
	}
	return s.recent.findRecord(height, kind)
}

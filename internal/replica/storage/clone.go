package storage

import (
	"errors"
	"slices"
)

// CloneTo gives target the state, the snapshot and the replayed log of s. It keeps the history that target
// has, and adds the intact history that only s or one of peers has. It changes nothing until it has
// verified every copy. If it is interrupted after that, target is left marked for recovery.
func (s *Store) CloneTo(target FS, reportBytes func(count int), peers ...FS) error {
	if err := s.SyncIdle(); err != nil {
		return err
	}
	s.mutex.Lock()
	replayStart := s.findReplayStart()
	replayed := []fileRecord{{s.active.logName(), s.active.getHeights(), s.output.writtenBytes}}
	for _, closed := range s.logSegments[searchSegments(s.logSegments, replayStart):] {
		replayed = append(replayed, fileRecord{Name: closed.logName(), HeightRange: closed.getHeights()})
	}
	s.mutex.Unlock()
	return runCopy(target, s.Identity(), reportBytes, func(c *directoryCopy) error {
		for _, file := range replayed {
			if err := c.stageFile(s.directory, file.Name); err != nil {
				return err
			}
		}
		if err := errors.Join(c.files.checkRecords(replayed), c.stageSnapshot(s.directory, s.SnapshotHeight())); err != nil {
			return err
		}
		if err := c.keepIntactArchiveFiles(); err != nil {
			return err
		}
		for _, source := range slices.Concat([]FS{s.volumes}, peers, []FS{target}) {
			if err := c.stageHistory(source, replayStart); err != nil {
				return err
			}
		}
		if err := errors.Join(copyIntactKeyring(target, slices.Concat([]FS{s.directory}, peers, []FS{target})), c.stagePrunedRuns(s.volumes)); err != nil {
			return err
		}
		return c.commitClone(s.directory, replayStart)
	})
}

// stageHistory copies each intact file of source that adds a block below endHeight.
func (c *directoryCopy) stageHistory(source FS, endHeight uint64) error {
	names, err := source.List()
	if err != nil {
		return err
	}
	heights := collectHeights(c.files.listBlockFiles())
	addsBlock := func(file *segment) bool {
		return !heights.ContainsRange(HeightRange{file.firstHeight, min(file.endHeight(), endHeight)})
	}
	candidates := parseArchiveNames(names)
	for _, height := range parseFileHeights(names, segmentSuffix) {
		candidates = append(candidates, &segment{firstHeight: height, commitCount: MaxSegmentCommits})
	}
	for _, candidate := range candidates {
		if !addsBlock(candidate) {
			continue
		}
		file, err := verifyFile(source, candidate.getFileName(), c.identity)
		if isDamage(err) || err == nil && !addsBlock(file.blocks) {
			continue
		}
		if err == nil {
			err = c.stageFile(source, candidate.getFileName())
		}
		if err != nil {
			return err
		}
		heights.AddRange(c.files[candidate.getFileName()].blocks.getHeights())
	}
	return nil
}

// commitClone replaces the target's log from replayStart on, and then ends its recovery.
func (c *directoryCopy) commitClone(source FS, replayStart uint64) error {
	position, err := readFile(source, positionFileName, 0)
	if err != nil {
		return err
	}
	if err := c.publishFiles(); err != nil {
		return err
	}
	for _, height := range parseFileHeights(c.existingNames, segmentSuffix) {
		if name := formatFileName(height, segmentSuffix); height >= replayStart && c.files[name].blocks == nil {
			err = errors.Join(err, c.target.Remove(name))
		}
	}
	if err := errors.Join(err, c.removeSupersededFiles(), replaceFile(c.target, positionFileName, position)); err != nil {
		return err
	}
	return errors.Join(c.target.Remove(recoveryFileName), c.target.SyncDirectory())
}

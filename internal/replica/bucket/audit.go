package bucket

import (
	"path"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// An audit lists all objects, and finds those that are missing or have another size.
const (
	listingPause = 50 * time.Millisecond
	// The pause between two audits is minAuditPause, and auditPausePerGroup more for each directory of files.
	minAuditPause      = 30 * time.Second
	auditPausePerGroup = 10 * time.Second
)

// runAudits skips what fails, which the next audit covers.
func (a *Archive) runAudits() {
	for a.ctx.Err() == nil {
		pause := minAuditPause
		if current := a.root.Load(); current != nil {
			a.auditObjects(current)
			pause += time.Duration(current.Blocks.CountHeights()/groupHeights) * auditPausePerGroup
		}
		select {
		case <-a.scrubber.auditRequests:
		case <-time.After(pause):
		case <-a.ctx.Done():
		}
	}
}

func (a *Archive) auditObjects(current *root) {
	for _, heights := range slices.Backward(current.Blocks) {
		for endGroup := (heights.EndHeight-1)/groupHeights + 1; endGroup > heights.FirstHeight/groupHeights && timing.Sleep(a.ctx, listingPause); endGroup-- {
			_ = a.auditGroup(endGroup - 1)
		}
	}
	for _, stored := range current.Runs {
		for shard := uint64(0); shard < stored.countShards() && timing.Sleep(a.ctx, listingPause); shard += groupShards {
			_ = a.auditShards(stored, shard)
		}
	}
}

// auditGroup checks the blocks of a group that no listed file has, and those that were damaged, since their objects may be back.
func (a *Archive) auditGroup(group uint64) error {
	examined := newRange(group*groupHeights, (group+1)*groupHeights)
	suspects := a.root.Load().Blocks.Intersect(examined)
	for listed := group; listed <= group+maxFileGroups && len(suspects) > 0; listed++ {
		present, err := a.listCompleteFiles(listed)
		if err != nil {
			return err
		}
		suspects = suspects.Subtract(present...)
	}
	for _, heights := range a.getDamagedHeights().Intersect(examined) {
		suspects.AddRange(heights)
	}
	for _, heights := range suspects {
		if err := a.checkBlocks(heights); err != nil {
			return err
		}
	}
	return nil
}

// listCompleteFiles returns the heights of the files of a group that have a table and their size.
func (a *Archive) listCompleteFiles(group uint64) (heights storage.HeightSet, _ error) {
	tables, err := a.config.Objects.ListAllObjects(a.ctx, formatGroupDirectory("tables", group))
	if err != nil {
		return nil, err
	}
	sizes, err := a.listSizes(formatGroupDirectory("blocks", group))
	for _, object := range tables {
		if file, isValid := a.parseOwnTableName(object.Name); isValid && object.SizeBytes > 0 && sizes[file.Name] == file.SizeBytes {
			heights.AddRange(file.HeightRange)
		}
	}
	return heights, err
}

func (a *Archive) listSizes(directory string) (map[string]int64, error) {
	objects, err := a.config.Objects.ListAllObjects(a.ctx, directory)
	sizes := make(map[string]int64, len(objects))
	for _, object := range objects {
		sizes[object.Name] = object.SizeBytes
	}
	return sizes, err
}

// auditShards checks the directory of a run that starts with firstShard.
func (a *Archive) auditShards(source run, firstShard uint64) error {
	sizes, err := a.listSizes(source.formatDirectory(firstShard))
	for shard := firstShard; err == nil && shard < min(firstShard+groupShards, source.countShards()); shard++ {
		if sizes[path.Base(source.formatTableName(shard))] == 0 || sizes[path.Base(source.formatPartName(shard, 0))] == 0 {
			err = a.checkShard(source, shard)
		}
	}
	return err
}

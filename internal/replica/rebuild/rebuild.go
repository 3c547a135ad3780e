// Package rebuild has the operator's repairs of a ledger without a quorum of proven
// data directories, whose replicas cannot recover by themselves.
package rebuild

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
)

// ErrNotLost reports a refusal to overwrite a replica whose data is needed.
var ErrNotLost = errors.New("replica is not lost")

// Result describes the state from which the ledger continues.
type Result struct {
	Source string `json:"source"`
	Height uint64 `json:"height"`
	View   uint64 `json:"view"`
}

// RecreateReplicas copies the more advanced intact disk to both lost ones, and
// moves all four to a view above any that a lost replica can have signed in.
// identity is that of storage.Options.
func RecreateReplicas(intact, lost [2]Disk, identity string, reportBytes func(count int)) (_ Result, err error) {
	var disks []*openedDisk
	for _, disk := range append(intact[:], lost[:]...) {
		opened, openErr := openDisk(disk, identity)
		if openErr != nil {
			return Result{}, openErr
		}
		defer func() { err = errors.Join(err, opened.close()) }()
		disks = append(disks, opened)
	}
	source, state, err := planRebuild([2]*openedDisk(disks), [2]*openedDisk(disks[2:]))
	if err != nil {
		return Result{}, err
	}
	for _, disk := range disks[:2] {
		if err := disk.syncState(state); err != nil {
			return Result{}, err
		}
	}
	for _, disk := range disks[2:] {
		if err := disk.replaceData(source, disks, reportBytes); err != nil {
			return Result{}, fmt.Errorf("copy %s to %s: %w", source.Name, disk.Name, err)
		}
	}
	first, second := disks[0].mark, disks[1].mark
	for _, disk := range disks {
		mark := disk.summary.Mark()
		mark.IsAdopted, mark.SkippedLedgers = first.IsAdopted || second.IsAdopted, first.SkippedLedgers.Union(second.SkippedLedgers)
		mark.SkippedReplicas = cmp.Or(first.SkippedReplicas, second.SkippedReplicas)
		if err := disk.marks.BindMark(mark.Encode()); err != nil {
			return Result{}, err
		}
	}
	return Result{source.Name, source.summary.CommittedHeight, state.View}, nil
}

// planRebuild checks the role of each disk, and selects the one to copy.
func planRebuild(intact, lost [2]*openedDisk) (source *openedDisk, state consensus.State, err error) {
	for _, disk := range intact {
		err := cmp.Or(disk.committedErr, consensus.CheckDisk(disk.summary, disk.marks))
		if err != nil && !errors.Is(err, consensus.ErrAdoptionPending) {
			return nil, state, fmt.Errorf("%s: %w", disk.Name, err)
		}
	}
	sourceIndex, state, err := consensus.PlanRebuild([2]consensus.Disk{intact[0].summary, intact[1].summary})
	if err != nil {
		return nil, state, err
	}
	source = intact[sourceIndex]
	sourceHeight := source.summary.Mark().VotedHeight()
	for _, disk := range lost {
		if consensus.CheckDisk(disk.summary, disk.marks) == nil {
			return nil, state, fmt.Errorf("%s: %w: its data directory is intact", disk.Name, ErrNotLost)
		}
		if height := max(disk.summary.CommittedHeight, disk.mark.CommittedHeight, disk.archivedHeight); height > sourceHeight {
			return nil, state, fmt.Errorf("%s: %w: it has committed height %d, but the intact directories end at height %d; keep it",
				disk.Name, ErrNotLost, height, sourceHeight)
		}
	}
	return source, state, nil
}

package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Errors of CheckDisk, for errors.Is.
var (
	ErrOldDisk      = errors.New("the data directory is older than the replica's last signature")
	ErrUnprovenDisk = errors.New("the data directory is not proven to be the one that the replica last ran on")
)

// MarkStore keeps an encoded Mark outside the data directory, so that an old copy
// of the directory does not bring its own mark.
type MarkStore interface {
	// Mark returns the last written mark, or nil.
	Mark() []byte
	// CheckBinding returns why the mark may have been written for another directory.
	CheckBinding() error
	// WriteMark durably replaces the mark and binds it to the directory.
	WriteMark(mark []byte) error
}

// Mark is the high-water mark of a replica's synced promises. It is written after
// each sync and before the signature that follows, so it is never ahead of the log.
type Mark struct {
	View, RequestedView, CommittedHeight uint64
	// LockRank is one above the view of the lock above CommittedHeight, or 0 without a lock.
	LockRank uint64
	// LockOffset is the number of uncommitted ancestors of the lock's block.
	LockOffset uint8
	Joined     proof.SignerSet
	// IsAdopted is set from PlanAdoption until the peers and the other ledgers,
	// except the skipped ones, have shown no later state.
	IsAdopted       bool
	SkippedLedgers  label.Set
	SkippedReplicas proof.SignerSet
}

// Encode returns the argument for MarkStore.WriteMark.
func (m Mark) Encode() []byte {
	var buffer []byte
	for _, field := range [...]uint64{m.View, m.RequestedView, m.CommittedHeight, m.LockRank} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	buffer = m.SkippedLedgers.AppendTo(codec.AppendBool(append(buffer, byte(m.Joined)|m.LockOffset<<proof.ReplicaCount), m.IsAdopted))
	return appendTrailingSet(buffer, m.SkippedReplicas, 0)
}

// ReadMark returns the zero Mark if store has none.
func ReadMark(store MarkStore) (Mark, error) {
	if len(store.Mark()) == 0 {
		return Mark{}, nil
	}
	reader := codec.NewReader(store.Mark())
	mark := Mark{
		View: reader.ReadUvarint(), RequestedView: reader.ReadUvarint(), CommittedHeight: reader.ReadUvarint(),
		LockRank: reader.ReadUvarint(), Joined: proof.SignerSet(reader.ReadUint8()), IsAdopted: reader.ReadBool(),
	}
	mark.Joined, mark.LockOffset = mark.Joined&allReplicas, uint8(mark.Joined>>proof.ReplicaCount)
	reader.Advance(mark.SkippedLedgers.DecodeAt(reader.Position()))
	mark.SkippedReplicas = readTrailingSet(&reader, 0)
	if err := reader.Finish(); err != nil {
		return Mark{}, fmt.Errorf("read high-water mark: %w", err)
	}
	return mark, nil
}

// VotedHeight returns the height of the highest block, committed or locked.
func (m Mark) VotedHeight() uint64 {
	return m.CommittedHeight + min(m.LockRank, 1) + uint64(m.LockOffset)
}

func (m Mark) isAheadOf(disk Disk) bool {
	other := disk.Mark()
	if m.View > other.View || m.RequestedView > other.RequestedView || m.Joined&^other.Joined != 0 || m.CommittedHeight > other.CommittedHeight {
		return true
	}
	// A log can have later commits than the mark and still lack its lock, because commits are appended beside the log stage.
	// Only a higher lock replaces that lock, or the commit of another chain, whose certificate has a later view.
	if other.LockRank == 0 && other.CommittedHeight > m.CommittedHeight {
		other.LockRank = disk.committedView + 1
	}
	return m.VotedHeight() > other.CommittedHeight && cmp.Or(cmp.Compare(m.LockRank, other.LockRank), cmp.Compare(m.VotedHeight(), disk.Mark().VotedHeight())) > 0
}

// Mark returns the high-water mark that d has reached.
func (d Disk) Mark() Mark {
	mark := Mark{View: d.State.View, RequestedView: d.State.RequestedView, CommittedHeight: d.CommittedHeight, Joined: allReplicas &^ d.State.Unjoined}
	if d.Lock != nil {
		mark.LockRank, mark.LockOffset = d.Lock.View()+1, uint8(d.Lock.Height-d.CommittedHeight-1)
	}
	return mark
}

func (d Disk) checkReaches(expected Mark) error {
	if actual := d.Mark(); expected.isAheadOf(d) {
		return fmt.Errorf("%w: it ends at height %d in view %d, before its high-water mark at height %d in view %d",
			ErrOldDisk, actual.VotedHeight(), actual.View, expected.VotedHeight(), expected.View)
	}
	return nil
}

// CheckDisk returns nil if disk is proven to hold all that its replica has signed.
// Otherwise the error matches ErrNotIntact, ErrOldDisk or ErrUnprovenDisk.
func CheckDisk(disk Disk, store MarkStore) error {
	if disk.State.Recovering {
		return ErrNotIntact
	}
	mark, readErr := ReadMark(store)
	if err := disk.checkReaches(mark); err != nil {
		return err
	}
	if err := cmp.Or(readErr, store.CheckBinding()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnprovenDisk, err)
	}
	if mark.IsAdopted {
		return ErrAdoptionPending
	}
	return nil
}

// checkStartDisk makes the replica recover unless disk is proven. Only an old disk
// records that in its state: an unproven one stays so until the mark is written.
func (c *Core) checkStartDisk(disk Disk) {
	mark, err := ReadMark(c.marks)
	if err != nil {
		c.halt(err)
		return
	}
	c.start.diskErr = CheckDisk(disk, c.marks)
	switch {
	case errors.Is(c.start.diskErr, ErrOldDisk):
		c.beginRecovery()
	case errors.Is(c.start.diskErr, ErrAdoptionPending):
		c.start.adoption = adoptionState{isPending: true, skippedLedgers: mark.SkippedLedgers, skippedReplicas: mark.SkippedReplicas}
	}
	c.advanceMark()
}

// advanceMark requires a synced log.
func (c *Core) advanceMark() { c.halt(writeMark(c.marks, c.buildMark())) }

// buildMark returns the mark that follows a sync of the log, or nil. A recovering replica leaves
// the mark as it is, so that the directory that it was written for can still be put back.
func (c *Core) buildMark() *Mark {
	if c.err != nil || c.IsRecovering() || c.state.Unused {
		return nil
	}
	mark := Disk{State: c.state, CommittedHeight: c.CommittedHeight(), Lock: c.lock}.Mark()
	if c.start.adoption.lock != nil {
		mark.IsAdopted, mark.SkippedLedgers, mark.SkippedReplicas = true, c.start.adoption.skippedLedgers, c.start.adoption.skippedReplicas
	}
	return &mark
}

// writeMark does nothing if mark is nil.
func writeMark(store MarkStore, mark *Mark) error {
	if mark == nil {
		return nil
	}
	if err := store.WriteMark(mark.Encode()); err != nil {
		return fmt.Errorf("write high-water mark at height %d: %w", mark.VotedHeight(), err)
	}
	return nil
}

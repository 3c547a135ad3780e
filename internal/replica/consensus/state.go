package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/proof"
)

// ErrNotIntact matches the refusal to rebuild replicas from a recovering disk.
var ErrNotIntact = errors.New("disk is empty, damaged, restored or recovering")

// rebuildViewStep puts a rebuilt ledger beyond every view that a lost replica
// can have signed in.
const rebuildViewStep = 1 << 32

const allReplicas proof.SignerSet = 1<<proof.ReplicaCount - 1

// State is what a replica keeps on disk besides blocks, locks and certificates.
type State struct {
	View uint64
	// RequestedView is above View once the replica has timed out in View.
	RequestedView uint64
	// RebuildView is the view of the last rebuild. The replica's own votes of
	// lower views do not start recovery.
	RebuildView uint64
	// Recovering is set while the replica may have forgotten its signatures.
	// The restore command sets it.
	Recovering bool
	// Unused is set on a new disk until the peers have confirmed that it does
	// not replace one that has signed.
	Unused bool
	// NeedsAllPeers, with Unused, is set if the keys may have run another chain that only one peer still has.
	NeedsAllPeers bool
	// Unjoined are the replicas that are not known to have left the Unused state.
	Unjoined proof.SignerSet
}

// GenesisState returns the encoded State of a replica of a ledger whose keys were just generated.
func GenesisState() []byte { return State{Unused: true, Unjoined: allReplicas}.Encode() }

// DeclaredGenesisState is GenesisState for a ledger of which only its operator says that it has never run.
func DeclaredGenesisState() []byte {
	return State{Unused: true, NeedsAllPeers: true, Unjoined: allReplicas}.Encode()
}

// PlanFirstStart returns the encoded State in which two peers suffice to join, for an
// operator who knows that the silent one has no chain.
func PlanFirstStart(log Log) ([]byte, error) {
	state, err := ParseState(log.State())
	if err != nil {
		return nil, err
	}
	if state.Recovering || log.HighestHeight() > 0 {
		return nil, errors.New("the directory has blocks or is recovering, so this is not its ledger's first start")
	}
	state.NeedsAllPeers = false
	return state.Encode(), nil
}

// unusedNeedingAllPeers takes the place of the boolean State.Unused in an encoding.
const unusedNeedingAllPeers = 2

// getDefaultUnjoined returns the Unjoined of an encoding without that field.
func (s State) getDefaultUnjoined() proof.SignerSet {
	if s.Unused {
		return allReplicas
	}
	return 0
}

// Encode returns the argument for Log.AppendState.
func (s State) Encode() []byte {
	var buffer []byte
	for _, field := range [...]uint64{s.View, s.RequestedView, s.RebuildView} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	buffer = codec.AppendBool(codec.AppendBool(buffer, s.Recovering), s.Unused)
	if s.NeedsAllPeers {
		buffer[len(buffer)-1] = unusedNeedingAllPeers
	}
	return appendTrailingSet(buffer, s.Unjoined, s.getDefaultUnjoined())
}

// ParseState decodes the result of Log.State. No state means recovering, never genesis.
func ParseState(encoded []byte) (State, error) {
	if len(encoded) == 0 {
		return State{Recovering: true, Unjoined: allReplicas}, nil
	}
	reader := codec.NewReader(encoded)
	state := State{
		View: reader.ReadUvarint(), RequestedView: reader.ReadUvarint(), RebuildView: reader.ReadUvarint(),
		Recovering: reader.ReadBool(),
	}
	unused := reader.ReadBounded("unused state", unusedNeedingAllPeers)
	state.Unused, state.NeedsAllPeers = unused > 0, unused == unusedNeedingAllPeers
	state.Unjoined = readTrailingSet(&reader, state.getDefaultUnjoined())
	return state, reader.Finish()
}

// Disk summarizes what a Log holds of consensus.
type Disk struct {
	State           State
	CommittedHeight uint64
	// committedBlockHash is that of the block at CommittedHeight, and committedView that of its certificate.
	committedBlockHash proof.Hash
	committedView      uint64
	// Lock is the highest one above CommittedHeight, if any, and LockedBlocks is its chain.
	Lock         *Lock
	LockedBlocks []*Block
}

// ReadDisk summarizes log. committed is its last certificate, or the zero value.
func ReadDisk(log Log, committed proof.CertifiedHeader) (Disk, error) {
	state, err := ParseState(log.State())
	if err != nil {
		return Disk{}, fmt.Errorf("read consensus state: %w", err)
	}
	disk := Disk{State: state, CommittedHeight: committed.Header.Height, committedBlockHash: committed.Header.InputsDigest, committedView: committed.Certificate.View}
	if !state.Recovering {
		err = disk.readLock(log)
	}
	return disk, err
}

func (d *Disk) readLock(log Log) error {
	var chain []*Block
	for height := d.CommittedHeight + 1; height <= log.HighestHeight(); height++ {
		encodedBlock, encodedLock, err := log.ReadBlock(height)
		if err == nil {
			var block *Block
			block, err = ParseBlock(encodedBlock)
			chain = append(chain, block)
		}
		if err == nil && len(encodedLock) > 0 {
			reader := codec.NewReader(encodedLock)
			d.Lock, d.LockedBlocks = new(Lock), chain
			d.Lock.Decode(&reader)
			err = reader.Finish()
		}
		if err != nil {
			return fmt.Errorf("read locked block at height %d: %w", height, err)
		}
	}
	return nil
}

// getLockAbove returns the lock if it covers a child of the committed block of latest, which has committed
// at least as much as d. Otherwise it returns nil: the ledger has committed the locked chain, or replaced it.
func (d Disk) getLockAbove(latest Disk) *Lock {
	offset := latest.CommittedHeight - d.CommittedHeight
	if offset >= uint64(len(d.LockedBlocks)) || offset > 0 && d.LockedBlocks[offset].Parent != latest.committedBlockHash {
		return nil
	}
	return d.Lock
}

// PlanRebuild plans the rebuild of two lost replicas from the disks of the two
// others, with all four stopped. The caller appends and syncs state on both
// intact disks, and then copies intact[sourceIndex] to both lost replicas.
func PlanRebuild(intact [2]Disk) (sourceIndex int, state State, err error) {
	for index, disk := range intact {
		if disk.State.Recovering {
			return 0, State{}, fmt.Errorf("%w: source disk %d of %d", ErrNotIntact, index+1, len(intact))
		}
	}
	first, second := intact[0], intact[1]
	// The source and its two copies are a quorum, so it must have the lock of every block that may be certified.
	latest := first
	if second.CommittedHeight > first.CommittedHeight {
		latest = second
	}
	firstLock, secondLock := first.getLockAbove(latest), second.getLockAbove(latest)
	if secondLock.outranks(firstLock) || !firstLock.outranks(secondLock) && second.CommittedHeight > first.CommittedHeight {
		sourceIndex = 1
	}
	view := max(first.State.View, second.State.View) + rebuildViewStep
	return sourceIndex, State{View: view, RequestedView: view, RebuildView: view}, nil
}

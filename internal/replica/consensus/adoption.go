package consensus

import (
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// A ledger that was moved or restored as a whole has no quorum to recover from. Its
// operator adopts each copy instead, and the replica then signs once everyone who
// could know a later state has answered without showing one.

// ErrAdoptionPending is the result of CheckDisk between those two steps.
var ErrAdoptionPending = fmt.Errorf("%w: its adoption is not confirmed yet", ErrUnprovenDisk)

type adoptionState struct {
	isPending bool
	// silentLedgers have not sent their latest certificate of this ledger.
	silentLedgers, skippedLedgers label.Set
	// responders have shown that they have committed no later block. The operator vouches for skippedReplicas.
	responders, skippedReplicas proof.SignerSet
	// lock is the highest one of the responders, which may be all that is left of certified blocks.
	// Until it is committed or replaced, the replica prepares only a chain whose lock ranks as high.
	lock *Lock
}

func (a *adoptionState) recordCommit(certified *proof.CertifiedHeader) {
	if a.lock != nil && (certified.Header.Height >= a.lock.Height || certified.Certificate.View > a.lock.View()) {
		a.lock = nil
	}
}

// PlanAdoption checks that the log of a stopped replica reaches minHeight and its mark.
// committed is the log's last certificate, or the zero value. The caller makes the
// returned Mark durable, and only then the State.
func PlanAdoption(log Log, store MarkStore, committed proof.CertifiedHeader, minHeight uint64) (State, Mark, error) {
	previous, err := ReadMark(store)
	if err != nil {
		return State{}, Mark{}, err
	}
	disk, err := ReadDisk(log, committed)
	if err == nil {
		err = disk.readLock(log)
	}
	if err != nil {
		return State{}, Mark{}, err
	}
	if disk.State.Recovering && disk.Mark().VotedHeight() == 0 {
		return State{}, Mark{}, fmt.Errorf("%w, and has no block to continue from", ErrNotIntact)
	}
	// A backup has no state, so the view also comes from what it holds.
	view := max(disk.State.View, previous.View, committed.Certificate.View)
	if disk.Lock != nil {
		view = max(view, disk.Lock.View())
	}
	disk.State = State{View: view, RequestedView: max(view, disk.State.RequestedView, previous.RequestedView), RebuildView: disk.State.RebuildView}
	mark := disk.Mark()
	if mark.VotedHeight() < minHeight {
		return State{}, Mark{}, fmt.Errorf("the data directory ends at height %d, expected at least %d", mark.VotedHeight(), minHeight)
	}
	mark.IsAdopted = true
	// A rebuild keeps every certified block, but not a lock that only the lost replicas had.
	if disk.State.RebuildView > previous.View && mark.VotedHeight() >= previous.CommittedHeight {
		return disk.State, mark, nil
	}
	return disk.State, mark, disk.checkReaches(previous)
}

// IsAdoptionPending reports whether the Core needs SetSilentLedgers before each Tick.
func (c *Core) IsAdoptionPending() bool { return c.start.adoption.isPending }

// SetSilentLedgers records which other ledgers have not sent their latest
// certificate of this ledger since the start.
func (c *Core) SetSilentLedgers(ledgers label.Set) {
	c.start.adoption.silentLedgers = ledgers.Subtract(c.start.adoption.skippedLedgers)
}

// maybeConfirmAdoption has no timeout: the one that is silent may have the later state.
func (c *Core) maybeConfirmAdoption() {
	adoption := &c.start.adoption
	if !adoption.isPending || c.listSilentPeers() != 0 || !adoption.silentLedgers.IsEmpty() || c.isBehind() {
		return
	}
	adoption.isPending, c.start.diskErr = false, nil
	c.syncLog()
	c.broadcastStatus()
}

func (c *Core) listSilentPeers() proof.SignerSet {
	return allReplicas &^ (1<<c.index | c.start.adoption.responders | c.start.adoption.skippedReplicas)
}

// resendAdoptionQuery asks each peer for the next block, committed or locked.
func (c *Core) resendAdoptionQuery() {
	if c.IsAdoptionPending() && !c.isBehind() {
		c.broadcastMessage(&FetchRequest{Height: c.getNextHeight()})
	}
}

func (c *Core) recordAdoptionAnswer(from uint8, response *FetchResponse) {
	adoption := &c.start.adoption
	switch {
	case !adoption.isPending || response.Pruned:
	case len(response.Blocks) == 0:
		adoption.responders |= 1 << from
	case response.Blocks[0].Certified == nil && response.Blocks[0].Block.Height == c.getNextHeight():
		adoption.responders |= 1 << from
		if lock := response.Lock; lock.outranks(adoption.lock) && c.followsCommitted(response.Blocks[0].Block) && c.verifyLock(lock) {
			adoption.lock = lock
		}
	}
}

func (c *Core) describeAdoption() string {
	switch {
	case c.isBehind():
		return fmt.Sprintf("it ends at height %d, but the ledger has certified height %d", c.CommittedHeight(), c.CertifiedHeight())
	case c.listSilentPeers() != 0:
		answerCount := c.start.adoption.responders.Len()
		return fmt.Sprintf("%d peers have answered, expected %d", answerCount, answerCount+c.listSilentPeers().Len())
	}
	return fmt.Sprintf("ledgers %v have not sent their latest certificate of this ledger, or report a later block", c.start.adoption.silentLedgers)
}

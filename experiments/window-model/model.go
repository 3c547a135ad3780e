package main

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	maxHeight  = 6
	viewCount  = 4
	blockCount = 2 << maxHeight
	genesis    = block(1)
)

// block is a node of a binary tree, whose children are 2b and 2b+1.
type block uint8

func (b block) getHeight() int { return bits.Len8(uint8(b)) - 1 }
func (b block) extends(ancestor block) bool {
	return b.getHeight() >= ancestor.getHeight() && b>>(b.getHeight()-ancestor.getHeight()) == ancestor
}

// lock is also the form of a certificate. It covers tip and all its ancestors.
type lock struct {
	view int
	tip  block // 0 without a lock
}

func (l lock) outranks(other lock) bool {
	return l.tip != 0 && (other.tip == 0 || l.view > other.view || l.view == other.view && l.tip.getHeight() > other.tip.getHeight())
}

type replica struct {
	view                      int
	committed, synced         block
	committedView, syncedView int
	lock                      lock
	tip                       block // the last prepared or locked block of view; volatile
	startView, prepareLimit   int
	isRecovering              bool
}

type report struct {
	signer, view int
	committed    block
	lock         lock
}

// model has three honest replicas. The fourth signs anything, so two honest signatures are a quorum.
type model struct {
	random     *rand.Rand
	defect     defect
	windowSize int
	replicas   [3]replica
	// prepares and votes are sets of honest signers.
	prepares, votes     [viewCount][blockCount]uint8
	isUsed              [blockCount]bool
	locks, certificates []lock
	reports             []report
	// nonceBlock ends the recovery from the one lost disk, or is 0.
	nonceBlock block
	isForked   bool
}

func (m *model) crossesBarrier(r *replica, b block) bool {
	return m.defect != noBarrierAfterNonce && m.nonceBlock != 0 && b != m.nonceBlock && b.extends(m.nonceBlock) && !r.committed.extends(m.nonceBlock)
}

func (m *model) isInWindow(r *replica, b block) bool {
	return b != r.committed && b.extends(r.committed) && b.getHeight() <= r.committed.getHeight()+m.windowSize && !m.crossesBarrier(r, b)
}

func (r *replica) syncLog() { r.synced, r.syncedView = r.committed, r.committedView }

// isJustified reports whether the liar, as leader, can justify a proposal of b to r.
func (m *model) isJustified(r *replica, b block) bool {
	if r.tip != 0 && r.tip != r.committed && r.tip.extends(r.committed) {
		return b != r.tip && b.extends(r.tip)
	}
	if r.committedView == r.view {
		return true
	}
	for _, first := range m.reports {
		for _, second := range m.reports {
			if first.signer >= second.signer || first.view != r.view || second.view != r.view || first.committed != r.committed || second.committed != r.committed {
				continue
			}
			best := first.lock
			if second.lock.outranks(best) {
				best = second.lock
			}
			isAllowed := func(l lock) bool {
				return l.tip == 0 || b.extends(l.tip) || m.defect == lockedBlocksProposedSingly && l.tip.extends(b)
			}
			if isAllowed(best) {
				return true
			}
			for _, claimed := range m.locks { // The liar's report.
				if claimed.outranks(best) && claimed.tip != r.committed && claimed.tip.extends(r.committed) && isAllowed(claimed) {
					return true
				}
			}
		}
	}
	return false
}

func (m *model) prepareBlock(index int, b block) {
	r := &m.replicas[index]
	if r.isRecovering || !m.isInWindow(r, b) {
		return
	}
	if r.view == r.startView {
		reached := r.committed.getHeight()
		if m.defect == restartLimitsOnlyPrepares {
			reached = b.getHeight() - 1
		}
		if reached < r.prepareLimit {
			return
		}
	}
	if !m.isJustified(r, b) {
		return
	}
	if b.getHeight() > r.synced.getHeight()+m.windowSize {
		r.syncLog()
	}
	r.tip = b
	for used := b; used > 0; used >>= 1 {
		m.isUsed[used] = true
	}
	before := m.prepares[r.view][b]
	m.prepares[r.view][b] |= 1 << index
	if bits.OnesCount8(before) == 1 && before != m.prepares[r.view][b] {
		m.locks = append(m.locks, lock{r.view, b})
	}
}

func (m *model) acceptLock(index int, l lock) {
	r := &m.replicas[index]
	if r.isRecovering || l.view != r.view || !m.isInWindow(r, l.tip) || !l.outranks(r.lock) {
		return
	}
	r.lock = l
	r.syncLog()
	if r.tip == 0 || !r.tip.extends(l.tip) {
		r.tip = l.tip
	}
	for b := l.tip; b != r.committed; b >>= 1 {
		before := m.votes[r.view][b]
		m.votes[r.view][b] |= 1 << index
		if bits.OnesCount8(before) == 1 && before != m.votes[r.view][b] {
			for _, other := range m.certificates {
				m.isForked = m.isForked || !b.extends(other.tip) && !other.tip.extends(b)
			}
			m.certificates = append(m.certificates, lock{r.view, b})
		}
	}
}

func (m *model) enterView(r *replica, view int) {
	if view > r.view {
		r.view, r.tip = view, 0
		r.syncLog()
	}
}

func (m *model) commitBlock(index int, certified lock) {
	r := &m.replicas[index]
	if !certified.tip.extends(r.committed) || certified.tip == r.committed && certified.view <= r.committedView {
		return
	}
	r.committed, r.committedView = certified.tip, certified.view
	if r.lock.tip != 0 && (r.lock.tip == r.committed || !r.lock.tip.extends(r.committed)) {
		r.lock = lock{}
		r.syncLog()
	}
	m.enterView(r, certified.view)
	if r.isRecovering && r.committed.extends(m.nonceBlock) {
		r.isRecovering = false
		r.syncLog()
	}
}

func (m *model) sendReport(index int) {
	if r := &m.replicas[index]; !r.isRecovering && r.committedView != r.view {
		r.syncLog()
		signed := report{index, r.view, r.committed, r.lock}
		if !slices.Contains(m.reports, signed) {
			m.reports = append(m.reports, signed)
		}
	}
}

// restartReplica keeps only what r has synced.
func (m *model) restartReplica(index int) {
	r := &m.replicas[index]
	r.committed, r.committedView, r.tip = r.synced, r.syncedView, 0
	r.startView, r.prepareLimit = r.view, r.synced.getHeight()+m.windowSize
	if r.lock.view == r.view {
		r.tip = r.lock.tip
	}
	if m.defect == restartLimitIgnoresWindow {
		r.prepareLimit = max(r.synced.getHeight(), r.lock.tip.getHeight()) + 1
	}
}

// wipeReplica makes a replica recover, until it commits nonceBlock.
func (m *model) wipeReplica(index int, nonceBlock block) {
	m.nonceBlock, m.replicas[index] = nonceBlock, replica{committed: genesis, synced: genesis, startView: -1, isRecovering: true}
}

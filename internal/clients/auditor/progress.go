package auditor

import (
	"maps"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// progress says which blocks the tracker reflects, and which work from them a restart must repeat.
type progress struct {
	// blockMutex is shared while blocks are added to the tracker, so that a checkpoint has all of each or nothing. It is taken before mutex.
	blockMutex sync.RWMutex
	mutex      sync.Mutex
	ledgers    [label.MaxLedgers]ledgerProgress
	// suspects are queued or under investigation, or gave evidence, which may not have reached a ledger yet.
	suspects map[auditquery.Observation]observationClass
}

type ledgerProgress struct {
	audited heightSet
	// returnHeights holds the audited blocks whose restorations are not added yet.
	returnHeights map[uint64]bool
	// challenged holds the receipts of the latest challenges of this ledger, which others may not have yet.
	challenged []receipt.ID
}

func newProgress() *progress {
	p := &progress{suspects: map[auditquery.Observation]observationClass{}}
	for ledger := range p.ledgers {
		p.ledgers[ledger].returnHeights = map[uint64]bool{}
	}
	return p
}

// markAudited reports whether the block is new.
func (p *progress) markAudited(ledger label.LedgerID, height uint64) (isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.ledgers[ledger].audited.addHeight(height)
}

// listUnaudited returns the blocks of ledger within bounds that are not audited, and all of its returnHeights.
func (p *progress) listUnaudited(ledger label.LedgerID, bounds auditquery.HeightRange) (missing heightSet, returnHeights []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.ledgers[ledger].audited.listMissing(bounds), slices.Collect(maps.Keys(p.ledgers[ledger].returnHeights))
}

func (p *progress) addChallenge(exporter label.LedgerID, id receipt.ID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	challenged := &p.ledgers[exporter].challenged
	if !slices.Contains(*challenged, id) {
		*challenged = append((*challenged)[max(0, len(*challenged)+1-maxChallengesPerExporter):], id)
	}
}

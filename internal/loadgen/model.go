package loadgen

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const recordsPerPage = 1024

// owner is the key of one owner number of the trace.
type owner struct {
	number    int64
	index     uint32 // in model.owners
	publicKey receipt.PublicKey
	signer    signature.Signer
}

// ledgerMask is a ledger set folded into 64 bits. It is exact for up to 64 ledgers.
type ledgerMask uint64

func foldSet(ledgers label.Set) ledgerMask {
	return ledgerMask(ledgers[0] | ledgers[1] | ledgers[2] | ledgers[3])
}

// expectation is what a ledger must answer about one receipt.
type expectation struct {
	state receipt.State
	owner *owner
	// visited holds the ledgers that the receipt and its ancestors reached.
	visited ledgerMask
}

// checkView returns an error unless view shows the expected state and a correct label.
func (e *expectation) checkView(view *message.ReceiptView) error {
	if view.Status != message.StatusActive {
		return fmt.Errorf("receipt %v is %v at ledger %d, expected ACTIVE", e.state.ID, view.Status, e.state.Controller)
	}
	if !view.State.Equal(&e.state) {
		return fmt.Errorf("state is %+v, expected %+v", view.State, e.state)
	}
	graph, irremovable := view.Label.Ledgers(), e.state.Backing.Issuers()
	irremovable.Add(e.state.Controller)
	if !irremovable.IsSubsetOf(graph) || foldSet(graph.Union(view.Label.Removed)) != e.visited {
		return fmt.Errorf("label of receipt %v is %v, expected ledgers %v with %v in the graph",
			e.state.ID, view.Label, label.Set{uint64(e.visited)}, irremovable)
	}
	if !view.TaintedBy.IsEmpty() {
		return fmt.Errorf("receipt %v is tainted by ledgers %v", e.state.ID, view.TaintedBy)
	}
	return nil
}

type recordStatus uint8

const (
	recordAbsent recordStatus = iota
	recordLive
	recordRetired
	// recordFailed means that an operation failed, so that the state is unknown.
	recordFailed
)

// record is an expectation in 64 bytes without pointers, which the garbage collector does not scan.
type record struct {
	id      receipt.ID
	origin  receipt.Origin
	visited ledgerMask
	// quantity is 0 if the backing has several issuers and is in model.backings.
	quantity              uint64
	version               uint32
	ownerIndex, kindIndex uint32
	issuer, controller    label.LedgerID
	status                recordStatus
}

// model maps the trace's numbers to keys and to expected states. Callers hold
// mutex, once for a whole operation, until the last operation has finished.
type model struct {
	mutex sync.Mutex
	// pages holds the records of dense numbers, and sparse those of all others.
	pages         map[int64]*[recordsPerPage]record
	sparse        map[int64]*record
	recordCount   int
	backings      map[int64]receipt.Backing
	kinds         []string
	kindIndexes   map[string]uint32
	owners        []*owner
	ownerByNumber map[int64]*owner
	ownerByKey    map[receipt.PublicKey]*owner
}

func newModel() *model {
	return &model{
		pages: map[int64]*[recordsPerPage]record{}, sparse: map[int64]*record{}, backings: map[int64]receipt.Backing{},
		kindIndexes: map[string]uint32{}, ownerByNumber: map[int64]*owner{}, ownerByKey: map[receipt.PublicKey]*owner{},
	}
}

// getOwner returns the key of an owner number, which it generates on first use.
func (m *model) getOwner(number int64) *owner {
	found := m.ownerByNumber[number]
	if found == nil {
		var seed [ed25519.SeedSize]byte
		_, _ = rand.Read(seed[:]) // It never fails.
		signer := signature.NewSigner(ed25519.NewKeyFromSeed(seed[:]))
		found = &owner{number: number, index: uint32(len(m.owners)), publicKey: signer.PublicKey(), signer: signer}
		m.owners = append(m.owners, found)
		m.ownerByNumber[number], m.ownerByKey[found.publicKey] = found, found
	}
	return found
}

func (m *model) findRecord(number int64) *record {
	if found := m.sparse[number]; found != nil {
		return found
	}
	if page := m.pages[number/recordsPerPage]; page != nil {
		return &page[number%recordsPerPage]
	}
	return nil
}

func (m *model) findOrCreateRecord(number int64) *record {
	found := m.findRecord(number)
	if found == nil {
		// Past the first 1,024 pages, a page is added only while a quarter of the slots are in use.
		if (len(m.pages)-1024)*recordsPerPage < 4*(m.recordCount-len(m.sparse)) {
			m.pages[number/recordsPerPage] = new([recordsPerPage]record)
		} else {
			m.sparse[number] = new(record)
		}
		found = m.findRecord(number)
	}
	if found.status == recordAbsent {
		m.recordCount++
	}
	return found
}

func (m *model) setStatus(number int64, status recordStatus) {
	m.findOrCreateRecord(number).status = status
	delete(m.backings, number)
}

func (m *model) storeExpectation(number int64, expected *expectation) {
	state := &expected.state
	kindIndex, found := m.kindIndexes[state.Kind]
	if !found {
		kindIndex = uint32(len(m.kinds))
		m.kinds, m.kindIndexes[state.Kind] = append(m.kinds, state.Kind), kindIndex
	}
	stored := m.findOrCreateRecord(number)
	*stored = record{
		id: state.ID, origin: state.Origin, visited: expected.visited, version: uint32(state.Version),
		kindIndex: kindIndex, ownerIndex: expected.owner.index, controller: state.Controller, status: recordLive,
	}
	if len(state.Backing) == 1 {
		stored.issuer, stored.quantity = state.Backing[0].Issuer, state.Backing[0].Quantity
	} else {
		m.backings[number] = state.Backing
	}
}

// loadExpectation returns the last state of a live or retired receipt. That of
// a retired one has no backing.
func (m *model) loadExpectation(number int64) (expectation, recordStatus) {
	stored := m.findRecord(number)
	if stored == nil {
		return expectation{}, recordAbsent
	}
	if stored.status == recordAbsent || stored.status == recordFailed {
		return expectation{}, stored.status
	}
	backing := receipt.Backing{{Issuer: stored.issuer, Quantity: stored.quantity}}
	if stored.quantity == 0 || stored.status == recordRetired {
		backing = m.backings[number]
	}
	holder := m.owners[stored.ownerIndex]
	return expectation{owner: holder, visited: stored.visited, state: receipt.State{
		ID: stored.id, Version: uint64(stored.version), Kind: m.kinds[stored.kindIndex], Backing: backing,
		Owner: holder.publicKey, Controller: stored.controller, Origin: stored.origin,
	}}, stored.status
}

// listNumbers returns the numbers of all records in ascending order.
func (m *model) listNumbers() []int64 {
	numbers := make([]int64, 0, m.recordCount)
	for _, pageNumber := range slices.Sorted(maps.Keys(m.pages)) {
		page := m.pages[pageNumber]
		for index := range page {
			if page[index].status != recordAbsent {
				numbers = append(numbers, pageNumber*recordsPerPage+int64(index))
			}
		}
	}
	numbers = slices.AppendSeq(numbers, maps.Keys(m.sparse))
	slices.Sort(numbers)
	return numbers
}

// findOwner returns the owner with publicKey, or nil.
func (m *model) findOwner(publicKey receipt.PublicKey) *owner {
	return m.ownerByKey[publicKey]
}

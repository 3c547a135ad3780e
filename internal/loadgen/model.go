package loadgen

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	recordsPerPage = 1024
	// Past unconditionalPageCount, a page is added only while a quarter of the further records are in use.
	unconditionalPageCount = 1024
)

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

// model maps the trace's numbers to keys and to expected states. It is safe for
// concurrent use on different receipts.
type model struct {
	// mutex guards the maps and slices, but not the contents of the records.
	mutex sync.RWMutex
	// pages holds the records of dense numbers, and sparse those of all others.
	pages         map[int64]*[recordsPerPage]record
	sparse        map[int64]*record
	recordCount   atomic.Int64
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

// getOrCreate returns table[key], and calls create with the write lock if there is none.
func getOrCreate[Key comparable, Value any](mutex *sync.RWMutex, table map[Key]Value, key Key, create func() Value) Value {
	mutex.RLock()
	value, found := table[key]
	mutex.RUnlock()
	if found {
		return value
	}
	mutex.Lock()
	defer mutex.Unlock()
	if value, found = table[key]; !found {
		value = create()
		table[key] = value
	}
	return value
}

// getOwner returns the key of an owner number, which it generates on first use.
func (m *model) getOwner(number int64) *owner {
	return getOrCreate(&m.mutex, m.ownerByNumber, number, func() *owner {
		var seed [ed25519.SeedSize]byte
		_, _ = rand.Read(seed[:]) // It never fails.
		signer := signature.NewSigner(ed25519.NewKeyFromSeed(seed[:]))
		created := &owner{number: number, index: uint32(len(m.owners)), publicKey: signer.PublicKey(), signer: signer}
		m.owners, m.ownerByKey[created.publicKey] = append(m.owners, created), created
		return created
	})
}

// findRecord returns the record of number, or nil. The caller holds m.mutex.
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
	m.mutex.RLock()
	found := m.findRecord(number)
	m.mutex.RUnlock()
	if found == nil {
		found = m.createRecord(number)
	}
	if found.status == recordAbsent {
		m.recordCount.Add(1)
	}
	return found
}

func (m *model) createRecord(number int64) *record {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.findRecord(number) != nil: // Another goroutine has added the page.
	case (len(m.pages)-unconditionalPageCount)*recordsPerPage < 4*(int(m.recordCount.Load())-len(m.sparse)):
		m.pages[number/recordsPerPage] = new([recordsPerPage]record)
	default:
		m.sparse[number] = new(record)
	}
	return m.findRecord(number)
}

// setStatus marks a receipt as retired or failed.
func (m *model) setStatus(number int64, status recordStatus) {
	stored := m.findOrCreateRecord(number)
	if stored.status = status; stored.quantity == 0 {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.backings, number)
	}
}

func (m *model) storeExpectation(number int64, expected *expectation) {
	state := &expected.state
	kindIndex := getOrCreate(&m.mutex, m.kindIndexes, state.Kind, func() uint32 {
		m.kinds = append(m.kinds, state.Kind)
		return uint32(len(m.kinds) - 1)
	})
	stored := m.findOrCreateRecord(number)
	*stored = record{
		id: state.ID, origin: state.Origin, visited: expected.visited, version: uint32(state.Version),
		kindIndex: kindIndex, ownerIndex: expected.owner.index, controller: state.Controller, status: recordLive,
	}
	if len(state.Backing) == 1 {
		stored.issuer, stored.quantity = state.Backing[0].Issuer, state.Backing[0].Quantity
	} else {
		getOrCreate(&m.mutex, m.backings, number, func() receipt.Backing { return state.Backing })
	}
}

// loadExpectation returns the last state of a live or retired receipt. That of
// a retired one has no backing.
func (m *model) loadExpectation(number int64) (expectation, recordStatus) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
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
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	numbers := make([]int64, 0, m.recordCount.Load())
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
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.ownerByKey[publicKey]
}

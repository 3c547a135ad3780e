package loadgen

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const maxKindCount = 1 << 16

// owner is the key of one owner number of the trace.
type owner struct {
	number    int64
	index     uint32 // in model.owners
	publicKey receipt.PublicKey
	signer    signing.Signer
	// lockTerms are those of a receipt that is locked to this key.
	lockTerms     receipt.Terms
	keyGeneration sync.Once
}

// ensureKey returns o with its key, which it generates on first use.
func (o *owner) ensureKey() *owner {
	o.keyGeneration.Do(func() {
		o.signer = signature.NewSigner(identity.GenerateKey())
		o.publicKey = o.signer.PublicKey()
		o.lockTerms.Lock = receipt.Lock{Holder: o.publicKey, Purpose: receipt.PurposeDelivery}
	})
	return o
}

// getLockTerms returns nil if o is nil.
func (o *owner) getLockTerms() *receipt.Terms {
	if o == nil {
		return nil
	}
	return &o.lockTerms
}

// expectation is what a ledger must answer about one receipt.
type expectation struct {
	state receipt.State
	owner *owner
	// holder is nil unless the receipt is locked.
	holder    *owner
	kindIndex uint16
	status    recordStatus
	// consumer is the ledger that consumed the receipt, if status is recordConsumed.
	consumer label.LedgerID
	// visited holds the ledgers that the receipt and its ancestors reached.
	visited label.Set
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
	if !irremovable.IsSubsetOf(graph) || graph.Union(view.Label.Removed) != e.visited {
		return fmt.Errorf("label of receipt %v is %v, expected ledgers %v with %v in the graph",
			e.state.ID, view.Label, e.visited, irremovable)
	}
	if !view.TaintedBy.IsEmpty() {
		return fmt.Errorf("receipt %v is tainted by ledgers %v", e.state.ID, view.TaintedBy)
	}
	return nil
}

// checkTombstone returns an error unless view is the last controller's record of a retired receipt.
func (e *expectation) checkTombstone(view *message.ReceiptView) error {
	expected, movedTo := message.StatusConsumed, e.consumer
	if e.status == recordRedeemed {
		expected, movedTo = message.StatusRedeemed, 0
	} else if view.Status == message.StatusOutgoing && e.consumer != e.state.Controller {
		expected = view.Status // The source learns of the settlement after the client.
	}
	if view.Status != expected || view.State.Version != e.state.Version || view.MovedTo != movedTo {
		return fmt.Errorf("receipt %v is %v at version %d with destination %d, expected %v, %d and %d",
			e.state.ID, view.Status, view.State.Version, view.MovedTo, expected, e.state.Version, movedTo)
	}
	return nil
}

type recordStatus uint8

const (
	recordAbsent recordStatus = iota
	recordLive
	recordConsumed
	recordRedeemed
	// recordFailed means that an operation failed, so that the state is unknown.
	recordFailed

	statusBits = 3
	statusMask = 1<<statusBits - 1
)

// record is an expectation without pointers, which the garbage
// collector does not scan. The running task on its receipt has exclusive use of it.
type record struct {
	id      receipt.ID
	origin  receipt.Origin
	visited label.Set
	// quantity is 0 if the backing has several issuers and is in model.backings.
	quantity uint64
	// lastTaskID identifies the last unfinished task on the receipt, or is 0.
	lastTaskID     atomic.Uint32
	version        uint32
	ownerAndStatus uint32
	// holderNumber is 0, or 1 plus the index of the lock's holder in model.owners.
	holderNumber uint32
	kindIndex    uint16
	controller   label.LedgerID
	// peer is the issuer of a live receipt and the consumer of a consumed one.
	peer label.LedgerID
}

func (r *record) getStatus() recordStatus { return recordStatus(r.ownerAndStatus & statusMask) }

// appendOnlyList has one writer and any number of concurrent readers.
type appendOnlyList[Element any] struct {
	elements  []Element
	published atomic.Pointer[[]Element]
}

func (l *appendOnlyList[Element]) appendElement(added Element) {
	l.elements = append(l.elements, added)
	l.published.Store(new(l.elements))
}

func (l *appendOnlyList[Element]) getElement(index int) Element { return (*l.published.Load())[index] }

// model maps the trace's numbers to keys and to expected states. Only the goroutine
// that reads the trace adds records, kinds and owners, so their maps need no lock.
type model struct {
	recordTable
	kinds         appendOnlyList[string]
	kindIndexes   map[[2]string]uint16
	owners        appendOnlyList[*owner]
	ownerByNumber map[int64]*owner
	// backings maps a *record to its receipt.Backing.
	backings sync.Map
}

func newModel() *model {
	return &model{
		recordTable: recordTable{groups: map[int64]recordGroup{}},
		kindIndexes: map[[2]string]uint16{}, ownerByNumber: map[int64]*owner{},
	}
}

func (m *model) getOwner(number int64) *owner {
	found := m.ownerByNumber[number]
	if found == nil {
		found = &owner{number: number, index: uint32(len(m.ownerByNumber))}
		m.ownerByNumber[number] = found
		m.owners.appendElement(found)
	}
	return found
}

func (m *model) internKind(commodity, grade string) (uint16, error) {
	key := [2]string{commodity, grade}
	index, found := m.kindIndexes[key]
	if !found {
		if len(m.kindIndexes) == maxKindCount {
			return 0, fmt.Errorf("the trace has over %d pairs of commodity and grade", maxKindCount)
		}
		index = uint16(len(m.kindIndexes))
		m.kindIndexes[key] = index
		m.kinds.appendElement(strings.TrimSuffix(commodity+"/"+grade, "/"))
	}
	return index, nil
}

// retireRecord marks a receipt as consumed by ledger, redeemed or failed.
func (m *model) retireRecord(stored *record, status recordStatus, ledger label.LedgerID) {
	stored.ownerAndStatus, stored.peer = stored.ownerAndStatus&^statusMask|uint32(status), ledger
	if stored.quantity == 0 {
		m.backings.Delete(stored)
	}
}

func (m *model) storeExpectation(stored *record, expected *expectation) {
	state := &expected.state
	if len(state.Backing) == 1 {
		stored.peer, stored.quantity = state.Backing[0].Issuer, state.Backing[0].Quantity
	} else if stored.getStatus() != recordLive {
		stored.quantity = 0
		m.backings.Store(stored, state.Backing)
	}
	stored.id, stored.origin, stored.visited, stored.version = state.ID, state.Origin, expected.visited, uint32(state.Version)
	stored.kindIndex, stored.controller = expected.kindIndex, state.Controller
	stored.ownerAndStatus = expected.owner.index<<statusBits | uint32(recordLive)
	stored.holderNumber = 0
	if expected.holder != nil {
		stored.holderNumber = expected.holder.index + 1
	}
}

// loadExpectation returns the last state of a receipt. That of a retired one has
// no backing. It appends a backing of one issuer to buffer.
func (m *model) loadExpectation(stored *record, buffer receipt.Backing) expectation {
	var backing receipt.Backing
	switch status := stored.getStatus(); {
	case status == recordAbsent || status == recordFailed:
		return expectation{status: status}
	case status != recordLive:
	case stored.quantity != 0:
		backing = append(buffer, receipt.Share{Issuer: stored.peer, Quantity: stored.quantity})
	default:
		found, _ := m.backings.Load(stored)
		backing = found.(receipt.Backing)
	}
	var holder *owner
	if stored.holderNumber != 0 {
		holder = m.owners.getElement(int(stored.holderNumber - 1))
	}
	current := m.owners.getElement(int(stored.ownerAndStatus >> statusBits))
	return expectation{
		owner: current, holder: holder, kindIndex: stored.kindIndex, status: stored.getStatus(), consumer: stored.peer, visited: stored.visited,
		state: receipt.State{
			ID: stored.id, Version: uint64(stored.version), Kind: m.kinds.getElement(int(stored.kindIndex)), Backing: backing,
			Owner: current.publicKey, Controller: stored.controller, Origin: stored.origin, Terms: holder.getLockTerms(),
		},
	}
}

// findOwner returns the owner with publicKey, or nil. It is slow unless that is likely.
func (m *model) findOwner(publicKey receipt.PublicKey, likely *owner) *owner {
	if likely.publicKey == publicKey {
		return likely
	}
	for _, candidate := range m.owners.elements {
		if candidate.publicKey == publicKey {
			return candidate
		}
	}
	return nil
}

package issuer

import (
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// IssuerTotal is the quantity of one kind that this ledger has issued and redeemed.
type IssuerTotal struct {
	Kind             string
	Issued, Redeemed *big.Int
}

// Issuance is an Issue request with everything that can be computed without state.
type Issuance struct {
	warrants []message.Warrant
	states   []receipt.State
	hashes   []warrantHashes
}

// NewIssuance takes the signed Issue request whose ID is id.
func NewIssuance(id receipt.OrderID, request *message.Request) *Issuance {
	issuance := &Issuance{request.Warrants, request.ComputeIssuedStates(id), make([]warrantHashes, len(request.Warrants))}
	for index := range request.Warrants {
		issuance.hashes[index] = hashWarrantNumber(request.Warrants[index].Number)
	}
	return issuance
}

// HandleIssue creates a confirmed receipt for each new warrant number.
func (r *Rules) HandleIssue(id receipt.OrderID, issuance *Issuance) {
	if r.GetWarrantMigration().BlocksIssuance() {
		r.RejectRequest(id, message.ReasonWarrantsNotMigrated)
		return
	}
	if slices.ContainsFunc(issuance.warrants, func(warrant message.Warrant) bool { return !r.Manifest.MayIssue(r.ID, warrant.Kind) }) {
		r.RejectRequest(id, message.ReasonIssuerNotPermitted)
		return
	}
	for index := range issuance.states {
		r.PrefetchArrival(&issuance.states[index].ID)
		r.warrants.normalized.PrefetchAbsent(issuance.hashes[index].normalized[:warrantKeySize])
	}
	r.Store.FinishPrefetches()
	if slices.ContainsFunc(issuance.states, func(issued receipt.State) bool { return r.HasAnyRecord(issued.ID) }) {
		r.RejectRequest(id, message.ReasonConflict)
		return
	}
	event := message.Event{Kind: message.EventIssued, ID: id, Warrants: make([]message.WarrantDetails, 0, len(issuance.states))}
	created := state.Record{Label: label.New(r.ID)}
	totals := map[string]IssuerTotal{}
	var quantity big.Int
	r.views = r.views[:0]
	for index := range issuance.states {
		hashes, warrant := &issuance.hashes[index], &issuance.warrants[index]
		if r.warrants.isIssued(hashes) {
			event.AlreadyIssued = append(event.AlreadyIssued, index)
			continue
		}
		r.warrants.recordIssuance(hashes)
		r.warrants.maybeRecordNonASCIIWarrant(warrant)
		r.createReceipt(&created, &issuance.states[index])
		r.Output.AddIndexKey(indexkey.ForWarrantHash(hashes.normalized))
		event.Warrants = append(event.Warrants, warrant.Details())
		total, found := totals[warrant.Kind]
		if !found {
			total = r.getIssuerTotal(warrant.Kind)
			totals[warrant.Kind] = total
		}
		total.Issued.Add(total.Issued, quantity.SetUint64(warrant.Quantity))
	}
	if len(r.views) == 0 {
		r.RejectRequest(id, message.ReasonWarrantIssued)
		return
	}
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		r.putIssuerTotal(totals[kind])
	}
	event.Receipts = r.views
	r.CompleteRequest(&event)
}

// createReceipt stores value with the label of template, and appends its view to r.views.
func (r *Rules) createReceipt(template *state.Record, value *receipt.State) {
	template.SetState(value)
	r.StoreRecord(template)
	r.views = state.ExtendSlice(r.views)
	r.FillView(&r.views[len(r.views)-1], template)
}

// HandleRedeem retires a confirmed, ACTIVE receipt at its only issuer.
func (r *Rules) HandleRedeem(id receipt.OrderID, request *message.Request) {
	holder := &r.record
	if reason := r.checkRedeem(request, holder); reason != message.ReasonNone {
		r.RejectRequest(id, reason)
		return
	}
	r.digests.Delete(request.Input.Digest[:])
	r.ReplaceWithTombstone(holder.ComputeKey(), state.Tombstone{Status: message.StatusRedeemed, Variant: r.ComputeTombstoneVariant(holder), Version: holder.State.Version})
	total := r.getIssuerTotal(holder.State.Kind)
	total.Redeemed.Add(total.Redeemed, new(big.Int).SetUint64(holder.State.Backing.Total()))
	r.putIssuerTotal(total)
	redeemed := message.ReceiptView{Status: message.StatusRedeemed, State: holder.State}
	r.CompleteRequest(&message.Event{Kind: message.EventRedeemed, ID: id, Receipts: []message.ReceiptView{redeemed}})
}

// checkRedeem loads the input into holder and returns why it cannot be redeemed.
func (r *Rules) checkRedeem(request *message.Request, holder *state.Record) message.Reason {
	switch reason := r.LoadActiveInput(&request.Input, holder); {
	case reason != message.ReasonNone:
		return reason
	case holder.State.Backing.Issuers() != label.NewSet(r.ID):
		return message.ReasonNotOnlyIssuer
	case !holder.IsConfirmed():
		return message.ReasonNotConfirmed
	case r.IsSuspended(&holder.State.Owner, r.Block.Time):
		return message.ReasonFrozen
	}
	return proof.CheckRedemptionTerms(request, &holder.State, r.Block.Time)
}

// ListIssuerTotals returns what this ledger has issued and redeemed, sorted by kind.
func (r *Registry) ListIssuerTotals() []IssuerTotal {
	var totals []IssuerTotal
	r.totals.Scan(0, func(_, value []byte) bool {
		totals = append(totals, decodeIssuerTotal(value))
		return true
	})
	slices.SortFunc(totals, func(a, b IssuerTotal) int { return strings.Compare(a.Kind, b.Kind) })
	return totals
}

func (r *Rules) getIssuerTotal(kind string) IssuerTotal {
	key := hashing.Sum256([]byte(kind))
	if value, found := r.totals.Get(key[:]); found {
		return decodeIssuerTotal(value)
	}
	return IssuerTotal{Kind: kind, Issued: new(big.Int), Redeemed: new(big.Int)}
}

func decodeIssuerTotal(value []byte) IssuerTotal {
	reader := codec.NewReader(value)
	total := IssuerTotal{
		Kind:   string(reader.ReadBytes()),
		Issued: new(big.Int).SetBytes(reader.ReadBytes()), Redeemed: new(big.Int).SetBytes(reader.ReadBytes()),
	}
	state.CheckStoredValue("issuer total", reader.Finish())
	return total
}

func (r *Rules) putIssuerTotal(total IssuerTotal) {
	key := hashing.Sum256([]byte(total.Kind))
	value := codec.AppendBytes(codec.AppendString(nil, total.Kind), total.Issued.Bytes())
	r.totals.Put(key[:], codec.AppendBytes(value, total.Redeemed.Bytes()))
}

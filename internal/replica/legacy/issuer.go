package legacy

import (
	"maps"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// issuerTotal is the quantity of one kind that this ledger has issued and redeemed.
type issuerTotal struct {
	Kind             string
	Issued, Redeemed *big.Int
}

// handleIssue creates a registered, confirmed receipt for each new warrant number.
func (l *Ledger) handleIssue(id receipt.OrderID, request *requestBody) {
	if l.getWarrantMigration().BlocksIssuance() {
		l.rejectRequest(id, message.ReasonWarrantsNotMigrated)
		return
	}
	for index := range request.issued {
		if l.hasAnyRecord(request.issued[index].state.ID) {
			l.rejectRequest(id, message.ReasonConflict)
			return
		}
	}
	event := message.Event{Kind: message.EventIssued, ID: id, Warrants: make([]message.WarrantDetails, 0, len(request.issued))}
	created := record{label: label.New(l.id)}
	totals := map[string]issuerTotal{}
	var quantity big.Int
	l.views = l.views[:0]
	for index := range request.issued {
		issued, warrant := &request.issued[index], &request.Warrants[index]
		if l.isWarrantIssued(&issued.warrant) {
			event.AlreadyIssued = append(event.AlreadyIssued, index)
			continue
		}
		numbers, numberHash := l.selectWarrantRecord(&issued.warrant)
		numbers.Put(numberHash[:warrantKeySize], nil)
		l.maybeRecordSkeleton(&issued.warrant)
		l.registry.Put(issued.digest[:], nil)
		created.setState(issued.state)
		l.storeRecord(&created)
		l.appendView(&created)
		l.output.AddIndexKey(indexkey.ForWarrantHash(*numberHash))
		event.Warrants = append(event.Warrants, warrant.Details())
		total, found := totals[warrant.Kind]
		if !found {
			total = l.getIssuerTotal(warrant.Kind)
			totals[warrant.Kind] = total
		}
		total.Issued.Add(total.Issued, quantity.SetUint64(warrant.Quantity))
	}
	if len(l.views) == 0 {
		l.rejectRequest(id, message.ReasonWarrantIssued)
		return
	}
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		l.putIssuerTotal(totals[kind])
	}
	event.Receipts = l.views
	l.completeRequest(&event)
}

// handleRedeem retires a confirmed, ACTIVE receipt at its only issuer.
func (l *Ledger) handleRedeem(id receipt.OrderID, input *receipt.Input) {
	if reason := l.checkRedeem(input); reason != message.ReasonNone {
		l.rejectRequest(id, reason)
		return
	}
	state := &l.record.state
	l.registry.Delete(input.Digest[:])
	l.replaceWithTombstone(l.record.computeKey(), tombstone{status: message.StatusRedeemed, variant: l.computeTombstoneVariant(&l.record), version: state.Version})
	total := l.getIssuerTotal(state.Kind)
	total.Redeemed.Add(total.Redeemed, new(big.Int).SetUint64(state.Backing.Total()))
	l.putIssuerTotal(total)
	redeemed := message.ReceiptView{Status: message.StatusRedeemed, State: receipt.State{ID: state.ID, Version: state.Version}}
	l.completeRequest(&message.Event{Kind: message.EventRedeemed, ID: id, Receipts: []message.ReceiptView{redeemed}})
}

// checkRedeem loads the input into l.record and returns why it cannot be redeemed.
func (l *Ledger) checkRedeem(input *receipt.Input) message.Reason {
	switch reason := l.loadActiveInput(input, &l.record); {
	case reason != message.ReasonNone:
		return reason
	case l.record.state.Backing.Issuers() != label.NewSet(l.id):
		return message.ReasonNotOnlyIssuer
	case !l.record.isConfirmed() || !hasKey(l.registry, input.Digest[:]):
		return message.ReasonNotConfirmed
	}
	return message.ReasonNone
}

func (l *Ledger) getIssuerTotal(kind string) issuerTotal {
	key := hashing.Sum256([]byte(kind))
	if value, found := l.totals.Get(key[:]); found {
		return decodeIssuerTotal(value)
	}
	return issuerTotal{Kind: kind, Issued: new(big.Int), Redeemed: new(big.Int)}
}

func decodeIssuerTotal(value []byte) issuerTotal {
	reader := codec.NewReader(value)
	total := issuerTotal{
		Kind:   string(reader.ReadBytes()),
		Issued: new(big.Int).SetBytes(reader.ReadBytes()), Redeemed: new(big.Int).SetBytes(reader.ReadBytes()),
	}
	checkStoredValue("issuer total", reader.Finish())
	return total
}

func (l *Ledger) putIssuerTotal(total issuerTotal) {
	key := hashing.Sum256([]byte(total.Kind))
	value := codec.AppendBytes(codec.AppendString(nil, total.Kind), total.Issued.Bytes())
	l.totals.Put(key[:], codec.AppendBytes(value, total.Redeemed.Bytes()))
}

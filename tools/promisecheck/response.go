package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// response has the documented fields of every JSON result of the command line and
// the gateway. It does not reuse their types, so a renamed field fails the check.
type response struct {
	receiptJSON
	Error                *struct{ Code, Message string }
	Outcome              string
	OrderID              receipt.OrderID `json:"order_id"`
	Reason               string
	DependsOn            label.Set `json:"depends_on"`
	IsDestinationRetired bool      `json:"destination_retired"`
	Receipts             []receiptJSON
	Events               []struct {
		Type             string
		Ledger           label.LedgerID
		Receipts         []receiptJSON
		Dropped, Adopted label.Set
	}
	Pruned                 label.Set `json:"pruned_ledgers"`
	Unavailable            label.Set `json:"unavailable_ledgers"`
	Failures               []struct{ Ledger label.LedgerID }
	ReceiptCount           *int   `json:"receipt_count"`
	IsInexact              bool   `json:"inexact"`
	NextCursor             string `json:"next_cursor"`
	HasMore                bool   `json:"has_more"`
	IsTaintUnverified      bool   `json:"taint_unverified"`
	IsControllerUnverified bool   `json:"controller_unverified"`
	Balances               []balance
	Incidents              []incident
}

type receiptJSON struct {
	ID         receipt.ID
	Version    uint64
	Kind       string
	Backing    receipt.Backing
	Owner      receipt.PublicKey
	Controller label.LedgerID
	Status     string
	Confirmed  bool
	Label      struct {
		Ledgers, Removed label.Set
		Edges            []label.Edge
	}
	TaintedBy  label.Set      `json:"tainted_by"`
	DisputedBy label.Set      `json:"disputed_by"`
	MovedTo    label.LedgerID `json:"moved_to"`
	Lock       *struct {
		Holder    receipt.PublicKey
		Purpose   string
		ExpiresAt *time.Time `json:"expires_at"`
	}
	Freeze *struct {
		Reference string
		Since     time.Time
	}
	OpenOrder receipt.OrderID `json:"open_order_id"`
}

var (
	orderIDPattern = regexp.MustCompile("[0-9a-f]{64}")
	outcomeNames   = map[string]client.Status{"SAVED": client.Saved, "REFUSED": client.Refused}
	statusNames    = map[string]message.Status{
		"ACTIVE": message.StatusActive, "OUTGOING": message.StatusOutgoing, "MOVED": message.StatusMoved,
		"CONSUMED": message.StatusConsumed, "REDEEMED": message.StatusRedeemed,
	}
	// eventNames has the events that a rule examines.
	eventNames = map[string]message.EventKind{
		"issued": message.EventIssued, "settled": message.EventSettled, "endorsed": message.EventEndorsed, "disputed": message.EventDisputed,
	}
)

func (r *receiptJSON) convertTerms() *receipt.Terms {
	var terms receipt.Terms
	if r.Freeze != nil {
		terms.Freeze = receipt.Freeze{Reference: r.Freeze.Reference, Since: receipt.NewTimestamp(r.Freeze.Since)}
	}
	if r.Lock != nil {
		purpose, _ := receipt.ParseLockPurpose(r.Lock.Purpose) // An unknown one differs from every recorded lock.
		terms.Lock = receipt.Lock{Holder: r.Lock.Holder, Purpose: purpose}
		if r.Lock.ExpiresAt != nil {
			terms.Lock.ExpiresAt = receipt.NewTimestamp(*r.Lock.ExpiresAt)
		}
	}
	if terms == (receipt.Terms{}) {
		return nil
	}
	return &terms
}

func convertReceipts(receipts ...receiptJSON) (views []message.ReceiptView) {
	for _, r := range receipts {
		view := message.ReceiptView{
			State:  receipt.State{ID: r.ID, Version: r.Version, Kind: r.Kind, Backing: r.Backing, Owner: r.Owner, Controller: r.Controller},
			Status: statusNames[r.Status], Confirmed: r.Confirmed, TaintedBy: r.TaintedBy, MovedTo: r.MovedTo, OrderID: r.OpenOrder,
		}
		view.State.Terms = r.convertTerms()
		view.Label.AddLedgers(r.Label.Ledgers)
		for _, edge := range r.Label.Edges {
			view.Label.AddEdge(edge.From, edge.To)
		}
		view.Label.Removed, view.Label.DisputedBy = r.Label.Removed, r.DisputedBy
		views = append(views, view)
	}
	return views
}

// decodeResponse adds one result, or one page of it, to recorded.
func decodeResponse(content []byte, recorded *call) error {
	var decoded response
	if err := json.Unmarshal(content, &decoded); err != nil {
		return fmt.Errorf("%w: %w", errMalformedResponse, err)
	}
	if decoded.Error != nil {
		if id, err := receipt.ParseOrderID(orderIDPattern.FindString(decoded.Error.Message)); err == nil && decoded.Error.Code == "pruned" {
			recorded.OrderID = id
		}
		return fmt.Errorf("%s: %s", decoded.Error.Code, decoded.Error.Message)
	}
	if decoded.Outcome != "" {
		recorded.OrderID, recorded.Status = decoded.OrderID, outcomeNames[decoded.Outcome]
		recorded.DependsOn, recorded.IsDestinationRetired = decoded.DependsOn, decoded.IsDestinationRetired
	}
	if recorded.Status == client.Refused {
		recorded.Reason, _, _ = strings.Cut(decoded.Reason, ":")
	}
	if decoded.Status != "" {
		decoded.Receipts = append(decoded.Receipts, decoded.receiptJSON)
	}
	for _, view := range convertReceipts(decoded.Receipts...) {
		if recorded.Kind == callFind {
			recorded.Ledger = view.State.Controller
		}
		if recorded.Kind != callExposure && recorded.Kind != callPayment || view.State.Kind == recordedKind {
			recorded.Views = append(recorded.Views, view)
		}
	}
	for _, event := range decoded.Events {
		details := message.Event{Kind: eventNames[event.Type], Receipts: convertReceipts(event.Receipts...), Ledgers: event.Dropped.Union(event.Adopted)}
		recorded.addEvents(client.Event{Ledger: event.Ledger, Details: details})
	}
	for _, failure := range decoded.Failures {
		decoded.Unavailable.Add(failure.Ledger)
	}
	recorded.Unavailable, recorded.IsPruned = decoded.Unavailable, !decoded.Pruned.IsEmpty()
	recorded.Balances, recorded.Incidents, recorded.IsTaintUnverified = decoded.Balances, decoded.Incidents, decoded.IsTaintUnverified
	recorded.IsReadInParts = recorded.Kind == callExposure && recorded.Interface == viaGateway && decoded.ReceiptCount == nil
	recorded.IsInexact, recorded.IsControllerUnverified = decoded.IsInexact, decoded.IsControllerUnverified
	recorded.nextCursor, recorded.HasMore = decoded.NextCursor, decoded.HasMore
	return nil
}

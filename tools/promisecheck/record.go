package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

type callKind string

const (
	callSubmit         callKind = "submit"
	callStatus         callKind = "status" // by order ID alone, as 'order status' asks
	callBelowThreshold callKind = "below_threshold"
	callCancel         callKind = "cancel" // its result is the outcome of the order
	callKeyReuse       callKind = "key_reuse"
	callRead           callKind = "read"
	callClaims         callKind = "claims"  // a read with only the controller's claim of the taint
	callFind           callKind = "find"    // on all ledgers, as 'show' asks
	callEndorse        callKind = "endorse" // checked as a read, because it changes no state
	callProof          callKind = "proof"
	callHoldings       callKind = "holdings"
	callExposure       callKind = "exposure"
	callStatement      callKind = "statement"
	callStock          callKind = "stock"
	callHistory        callKind = "history"
	callFeed           callKind = "feed"
	callEvidence       callKind = "evidence"
	callRetire         callKind = "retire"
	callSetPolicy      callKind = "set_policy"
	callGetPolicy      callKind = "get_policy"
	callReconcile      callKind = "reconcile"
	callPayment        callKind = "payment"
	callCashHoldings   callKind = "cash_holdings"
)

type clientInterface string

const (
	viaSDK     clientInterface = ""
	viaCLI     clientInterface = "cli"
	viaGateway clientInterface = "gateway"
)

var allInterfaces = []clientInterface{viaSDK, viaCLI, viaGateway}

// call is one client call and its result. Start and End are on one monotonic clock.
type call struct {
	Kind       callKind
	Interface  clientInterface `json:",omitzero"`
	Start, End time.Duration
	// IsFinal reports that the last fault and the last order ended before the call.
	IsFinal bool `json:",omitzero"`
	// Stopped holds the ledgers that recordOutages had stopped from before the call until after it.
	Stopped             label.Set `json:",omitzero"`
	HasOneRunningLedger bool      `json:",omitzero"`
	// MustSucceed reports that the call depends on no ledger or gateway that has a fault.
	MustSucceed bool `json:",omitzero"`
	// MustFail reports that a retirement needs a ledger that is down.
	MustFail bool `json:",omitzero"`
	// OldDiskCount is the number of replicas of Ledger that were started on old disks before the call.
	OldDiskCount int `json:",omitzero"`
	// Ledger is the one that was read, an order's destination, or the subject of an exposure.
	Ledger  label.LedgerID
	OrderID receipt.OrderID `json:",omitzero"`
	// ReceiptID is the subject of a history.
	ReceiptID receipt.ID      `json:",omitzero"`
	Inputs    []receipt.State `json:",omitempty"`
	// Owner is that of a request's outputs, or of the holdings or the feed.
	Owner        receipt.PublicKey `json:",omitzero"`
	IsRedemption bool              `json:",omitzero"`
	// IsSwap reports that the two inputs exchange their owners. Owner then does not apply.
	IsSwap  bool `json:",omitzero"`
	IsMerge bool `json:",omitzero"`
	// Signers have signed the order, at SignedAt on the wall clock.
	Signers  []receipt.PublicKey `json:",omitempty"`
	SignedAt receipt.Timestamp   `json:",omitzero"`
	// Lock belongs to changeLock, and Reference to changeFreeze.
	Change    termsChange  `json:",omitzero"`
	Lock      receipt.Lock `json:",omitzero"`
	Reference string       `json:",omitzero"`
	// IsFastMode is the mode of the signed header, and AsksFast the choice of this caller.
	IsFastMode, AsksFast bool `json:",omitzero"`
	// IsLotTrade marks the calls about the orders that run during the retirement.
	IsLotTrade    bool      `json:",omitzero"`
	AllowsTainted bool      `json:",omitzero"`
	Trusted       label.Set `json:",omitzero"`
	Warrant       string    `json:",omitzero"`
	// Cash belongs to callPayment and callCashHoldings.
	Cash *cashRecord `json:",omitzero"`
	// Policy is the one that was set or read.
	Policy message.Policy `json:",omitzero"`
	// FeedIndex identifies the reader of a feed. Each reader starts at the first block.
	FeedIndex int `json:",omitzero"`
	// With an IdempotencyKey the gateway reads the input, whose version may exceed that in Inputs.
	IdempotencyKey string `json:",omitzero"`

	// Code is the exit code or the HTTP status. A gateway that did not answer leaves it zero.
	Code        int                   `json:",omitzero"`
	Status      client.Status         `json:",omitzero"`
	Reason      string                `json:",omitzero"`
	Views       []message.ReceiptView `json:",omitempty"`
	Events      []event               `json:",omitempty"`
	Balances    []balance             `json:",omitempty"`
	Incidents   []incident            `json:",omitempty"`
	Unavailable label.Set             `json:",omitzero"`
	HasMore     bool                  `json:",omitzero"`
	DependsOn   label.Set             `json:",omitzero"`
	// IsReadInParts reports a long list, or one whose gateway has restarted between its pages.
	// IsInexact is set if a list says that it can miss or repeat the metal of a merge or split.
	IsReadInParts, IsInexact bool `json:",omitzero"`
	// RegisteredBy has the issuers whose certificates a saved order has. Only the SDK reports them.
	RegisteredBy label.Set `json:",omitzero"`
	// Height is that of the block that saved the order. Only the SDK reports it.
	Height uint64 `json:",omitzero"`
	// BlockTime is the time of that block.
	BlockTime receipt.Timestamp `json:",omitzero"`
	// AsOf, EarlierTimes, States and Stock belong to a statement.
	AsOf         receipt.Timestamp            `json:",omitzero"`
	EarlierTimes map[label.LedgerID]time.Time `json:",omitempty"`
	States       []receipt.State              `json:",omitempty"`
	Stock        map[label.LedgerID]stockRow  `json:",omitempty"`
	// Phase is empty for a statement that was read before the retirements. LacksRetired reports client.MissingRetired.
	Phase        statementPhase `json:",omitzero"`
	LacksRetired bool           `json:",omitzero"`
	// IsShed reports that the only submission of an order failed with client.ErrOverloaded.
	IsShed bool `json:",omitzero"`
	// IsPruned reports that an archive did not cover the call.
	IsPruned               bool `json:",omitzero"`
	IsDestinationRetired   bool `json:",omitzero"`
	IsDuplicate            bool `json:",omitzero"`
	IsTaintUnverified      bool `json:",omitzero"`
	IsControllerUnverified bool `json:",omitzero"`
	// IsInvalidAnswer reports a malformed response, or the client's claim that a ledger broke the protocol.
	IsInvalidAnswer bool
	// IsMalformed means that the client has passed such an answer on instead of refusing it.
	IsMalformed bool   `json:",omitzero"`
	Error       string `json:",omitzero"`

	nextCursor   string
	outputStates []receipt.State
}

// event is the part of a client.Event that the rules examine.
type event struct {
	Kind    message.EventKind
	Ledger  label.LedgerID
	Created []message.ReceiptVersion `json:",omitempty"`
	// Endorsed holds the ledgers that the event dropped, or whose removal it adopted.
	Endorsed label.Set `json:",omitzero"`
}

type balance struct {
	Issuer                        label.LedgerID
	Kind, Outstanding, Difference string
}

func (b balance) hasDifference() bool { return b.Difference != "0" }

type incident struct {
	Accused     label.LedgerID
	CommittedBy label.Set `json:"committed_by"`
}

func (c *call) addEvents(events ...client.Event) {
	for _, source := range events {
		added := event{Kind: source.Details.Kind, Ledger: source.Ledger, Endorsed: source.Details.Ledgers}
		for _, view := range source.Details.Receipts {
			added.Created = append(added.Created, message.ReceiptVersion{ID: view.State.ID, Version: view.State.Version})
		}
		if added.Kind == message.EventDisputed {
			added.Created = nil // It shows a state that existed before.
		}
		if slices.Contains([]message.EventKind{message.EventIssued, message.EventSettled, message.EventEndorsed, message.EventDisputed}, added.Kind) {
			c.Events = append(c.Events, added)
		}
	}
}

// isComplete reports whether the answer claims to omit nothing.
func (c *call) isComplete() bool {
	return c.Error == "" && c.Unavailable.IsEmpty() && !c.IsPruned && !c.HasMore
}

// hasOutcome reports whether Status is that of the request OrderID.
func (c *call) hasOutcome() bool {
	return c.Kind == callSubmit || c.Kind == callStatus || c.Kind == callCancel
}

func (c *call) listIssuers() (issuers label.Set) {
	for _, input := range c.Inputs {
		issuers = issuers.Union(input.Backing.Issuers())
	}
	return issuers
}

// getNewOwner returns the owner to whom the order gives its input at index.
func (c *call) getNewOwner(index int) receipt.PublicKey {
	if c.IsSwap {
		return c.Inputs[(index+1)%2].Owner
	}
	return c.Owner
}

func (c *call) formatName() string {
	return fmt.Sprint(c.Kind, " via ", cmp.Or(c.Interface, "sdk"))
}

func writeCalls(path string, calls []call) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	for index := range calls {
		if err := encoder.Encode(&calls[index]); err != nil {
			return err
		}
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}

func printCallCounts(calls []call) {
	counts := map[string]int{}
	for _, recorded := range calls {
		name := recorded.formatName()
		if recorded.hasOutcome() || recorded.Kind == callEndorse || recorded.Kind == callSetPolicy {
			name += " " + recorded.Status.String()
		}
		if recorded.Kind == callSubmit && slices.ContainsFunc(recorded.Inputs, func(input receipt.State) bool { return input.Controller != recorded.Inputs[0].Controller }) {
			name += map[bool]string{true: ", merge", false: ", basket"}[recorded.IsMerge] + " of several sources"
		}
		switch {
		case recorded.IsDestinationRetired:
			name += " (destination retired)"
		case !recorded.DependsOn.IsEmpty():
			name += " (fast)"
		case recorded.Reason == message.ReasonCancelled.String():
			name += " (cancelled)"
		case recorded.IsShed:
			name += " (shed)"
		case recorded.IsPruned:
			name += " (pruned)"
		case recorded.IsTaintUnverified:
			name += " (taint unverified)"
		case recorded.Error != "":
			name += " (error)"
		case !recorded.Unavailable.IsEmpty():
			name += " (incomplete)"
		case slices.ContainsFunc(recorded.Views, func(view message.ReceiptView) bool { return !view.TaintedBy.IsEmpty() }):
			name += " (tainted)"
		}
		counts[name]++
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%8d %s\n", counts[name], name)
	}
	fmt.Printf("%8d recorded calls\n", len(calls))
}

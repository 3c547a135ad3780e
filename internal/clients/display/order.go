package display

import (
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Order is the JSON form of everything that a signature on an order agrees to.
type Order struct {
	OrderID      receipt.OrderID `json:"order_id"`
	Reference    string          `json:"reference"`
	Destination  label.LedgerID  `json:"destination"`
	Deadline     time.Time       `json:"deadline"`
	Mode         string          `json:"mode"`
	Issuers      label.Set       `json:"issuers"`
	Trusted      label.Set       `json:"trusted"`
	AllowTainted bool            `json:"allow_tainted"`
	Items        []OrderItem     `json:"items"`
	NetChanges   []NetChange     `json:"net_changes"`
	// UnknownKinds look like codes, but are shown as metal, because the manifest does not register them.
	UnknownKinds   []string            `json:"unknown_kinds,omitempty"`
	MissingSigners []receipt.PublicKey `json:"missing_signers"`
	// Approvals has the signers that are accounts, and CancelApprovals those whose members have begun to cancel the order.
	Approvals       []Approval `json:"approvals,omitempty"`
	CancelApprovals []Approval `json:"cancel_approvals,omitempty"`
	// ControllerUnverified reports that a ledger did not answer the search for the inputs. No signature covers it.
	ControllerUnverified bool `json:"controller_unverified,omitempty"`
	// IsEarlierRelease reports a header without issuers, which no ledger accepts any more.
	IsEarlierRelease bool `json:"earlier_release,omitempty"`
}

// ItemTypeRedeem is the type of the only item of a redemption. It has no outputs.
const ItemTypeRedeem = "redeem"

// OrderItem is one transfer, merge, split or redemption.
type OrderItem struct {
	Type    string          `json:"type"`
	Inputs  []receipt.State `json:"inputs"`
	Outputs []receipt.State `json:"outputs"`
	// Change is set for a transfer that changes terms: lock, transfer-and-lock, unlock, holder-transfer, freeze, unfreeze or reassign.
	Change string `json:"change,omitempty"`

	// manifest has the units of the states. It may be nil.
	manifest *proof.Manifest
}

func describeChange(item *receipt.Item, destination label.LedgerID) string {
	input := &item.Inputs[0]
	isInPlace := item.Type == receipt.Transfer && item.Owner == input.Owner && input.Source == destination
	switch rule := input.GetRule(); {
	case item.Terms.HasLock() && isInPlace:
		return "lock"
	case item.Terms.HasLock():
		return "transfer-and-lock"
	case item.Terms.HasFreeze():
		return "freeze"
	case rule == receipt.RuleFreeze:
		return "unfreeze"
	case rule == receipt.RuleReassign:
		return "reassign"
	case isInPlace && rule != receipt.RuleOwner:
		return "unlock"
	case rule == receipt.RuleHolder:
		return "holder-transfer"
	}
	return ""
}

// NewOrder returns the JSON form of request, an order or a redemption with its input states.
func NewOrder(manifest *proof.Manifest, request *client.Request) (Order, error) {
	var issuers label.Set
	for index := range request.InputStates {
		issuers = issuers.Union(request.InputStates[index].Backing.Issuers())
	}
	inputs, unknownKinds := setDisplayKinds(manifest, request.InputStates), listUnknownCodes(manifest, request.InputStates)
	approvals, cancelApprovals := listApprovals(request)
	if request.Kind == message.RequestRedeem {
		return Order{
			OrderID: request.ID, Reference: request.Reference, Destination: request.Ledger, Deadline: request.Deadline.Time(),
			Mode: receipt.ModeConfirmed.String(), Issuers: issuers, MissingSigners: request.ListMissingSigners(), ControllerUnverified: request.IsSearchUnverified,
			Items: []OrderItem{{Type: ItemTypeRedeem, Inputs: inputs, Outputs: []receipt.State{}, manifest: manifest}}, Approvals: approvals,
			NetChanges: listNetChanges(manifest, inputs, nil), UnknownKinds: unknownKinds,
		}, nil
	}
	header := &request.Order.Header
	outputs, err := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	if err != nil {
		return Order{}, err
	}
	outputs = setDisplayKinds(manifest, outputs)
	order := Order{
		OrderID: request.ID, Reference: header.Reference, Destination: header.Destination, Deadline: header.Deadline.Time(),
		Mode: header.Mode.String(), Trusted: header.Trusted, AllowTainted: header.AllowTainted, MissingSigners: request.ListMissingSigners(),
		Issuers: issuers, ControllerUnverified: request.IsSearchUnverified, IsEarlierRelease: !header.NamesIssuers(), Approvals: approvals, CancelApprovals: cancelApprovals,
		NetChanges: listNetChanges(manifest, inputs, outputs), UnknownKinds: unknownKinds,
	}
	for _, item := range request.Order.Items {
		order.Items = append(order.Items, OrderItem{
			Type: item.Type.String(), Inputs: inputs[:len(item.Inputs)], Outputs: outputs[:item.OutputCount()], Change: describeChange(&item, header.Destination),
			manifest: manifest,
		})
		inputs, outputs = inputs[len(item.Inputs):], outputs[item.OutputCount():]
	}
	return order, nil
}

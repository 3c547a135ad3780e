package soundness

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Invariant names a property of the commit protocol, as experiments/commit-model does.
type Invariant string

// The invariants. The model's p3_label_bounded holds for every label that decodes.
const (
	AtSourceUntilPersisted  Invariant = "p1_at_source_until_persisted"
	OneController           Invariant = "p1_one_controller"
	SavedOnlyIfPersisted    Invariant = "p1_saved_only_if_persisted"
	CleanLabelIsGenuine     Invariant = "p2_clean_label_is_genuine"
	LabelListsControllers   Invariant = "p2_label_lists_controllers"
	CausalReads             Invariant = "p4_causal_reads"
	IndependentReceiptsMove Invariant = "p5_independent_receipts_move"
	NeverHalfApplied        Invariant = "p5_never_half_applied"
	ConditionsEnforced      Invariant = "conditions_enforced"
	ControllerIsFinal       Invariant = "controller_is_final"
	NoFalseEvidence         Invariant = "no_false_evidence"
	NoMetalLost             Invariant = "no_metal_lost"
	RecordsReleased         Invariant = "records_released"
	RefusedIsFinal          Invariant = "refused_is_final"
	SavedIsFinal            Invariant = "saved_is_final"
	// OrdersFinish is not in the model, whose client needs no certificates.
	OrdersFinish Invariant = "orders_finish"
	// TermsEnforced is not in the model either, whose receipts have no terms.
	TermsEnforced Invariant = "terms_enforced"
	// KindsEnforced concerns the issuers of registered kinds.
	KindsEnforced Invariant = "kinds_enforced"
)

// Errorf returns an ErrViolation that names i.
func (i Invariant) Errorf(format string, arguments ...any) error {
	return fmt.Errorf("%w of %s: %s", ErrViolation, i, fmt.Sprintf(format, arguments...))
}

// OrderChecker checks the outcomes of orders against what the honest ledgers have committed. A
// ledger that is retired without having lied is honest.
type OrderChecker struct {
	signerRules
	network receipt.NetworkID
	orders  []*orderRecord
	byID    map[receipt.OrderID]*orderRecord
	// exportOrders has the order under which an honest ledger has exported each state digest.
	exportOrders map[receipt.Digest]receipt.OrderID
	// holdings has the quantities that follow from the issuances, registrations and redemptions.
	holdings map[holding]int64
}

type holding struct {
	issuer label.LedgerID
	owner  receipt.PublicKey
}

type orderRecord struct {
	id              receipt.OrderID
	order           *receipt.Order
	inputs, outputs []receipt.State
	isSigned        bool
	// issuers are those of inputs, whatever the header says.
	issuers label.Set

	isPersisted, isReturned              bool
	registeredBy, declinedBy, restoredBy label.Set
	// dishonestExports has authors and receivers. repeatedTo has the receivers that occur twice with one author.
	dishonestExports [][2]label.LedgerID
	repeatedTo       label.Set

	isSaved, isAbandoned bool
	dependsOn, refusedBy label.Set
}

func (r *orderRecord) getDestination() label.LedgerID { return r.order.Header.Destination }

func (r *orderRecord) hasValidHeader() bool { return r.order.Header.HasIssuersOf(r.inputs) }

func (r *orderRecord) String() string {
	return fmt.Sprintf("%v order %x from %v to %d with issuers %v (persisted=%t, registered by %v, restored by %v)",
		r.order.Header.Mode, r.id[8:12], r.order.Sources(), r.getDestination(), r.issuers, r.isPersisted, r.registeredBy, r.restoredBy)
}

// NewOrderChecker returns an OrderChecker that knows of no order.
func NewOrderChecker(network receipt.NetworkID) *OrderChecker {
	return &OrderChecker{
		network: network, byID: map[receipt.OrderID]*orderRecord{},
		exportOrders: map[receipt.Digest]receipt.OrderID{}, holdings: map[holding]int64{},
	}
}

// RecordOrder must precede every event about an order that a client submits or a ledger forges. A repetition has no effect.
func (c *OrderChecker) RecordOrder(id receipt.OrderID, order *receipt.Order, inputs []receipt.State, isSigned bool) {
	if c.byID[id] != nil {
		return
	}
	record := &orderRecord{id: id, order: order, inputs: inputs, isSigned: isSigned}
	for index := range inputs {
		record.issuers = record.issuers.Union(inputs[index].Backing.Issuers())
	}
	if len(inputs) == order.InputCount() {
		// An invalid item has no outputs. A dishonest destination can still make the issuers of the other items register those.
		for index, remaining := 0, inputs; index < len(order.Items); index++ {
			item := &order.Items[index]
			record.outputs, remaining = append(record.outputs, computeItemOutputs(id, order, index, remaining[:len(item.Inputs)])...), remaining[len(item.Inputs):]
		}
	}
	c.orders, c.byID[id] = append(c.orders, record), record
}

// IsPersisted reports whether an honest destination has settled the order.
func (c *OrderChecker) IsPersisted(id receipt.OrderID) bool {
	return c.byID[id] != nil && c.byID[id].isPersisted
}

// ObserveDishonestMessage notes a repeated Export. An issuer declines that, although it may have reserved the first.
func (c *OrderChecker) ObserveDishonestMessage(author, receiver label.LedgerID, encoded []byte) {
	statement, err := transition.ParseStatement(c.network, author, encoded)
	if record := c.byID[statement.OrderID]; err == nil && record != nil && statement.Kind == message.KindExport {
		route := [2]label.LedgerID{author, receiver}
		if slices.Contains(record.dishonestExports, route) {
			record.repeatedTo.Add(receiver)
		}
		record.dishonestExports = append(record.dishonestExports, route)
	}
}

// ObserveMessage checks that author, an honest ledger, certifies no evidence against itself.
func (c *OrderChecker) ObserveMessage(author label.LedgerID, encoded []byte) error {
	statement, err := transition.ParseStatement(c.network, author, encoded)
	for index := 0; err == nil && index < len(statement.Steps); index++ {
		err = statement.Steps[index].Err
	}
	if err != nil {
		return NoFalseEvidence.Errorf("ledger %d has sent an %v", author, err)
	}
	record := c.byID[statement.OrderID]
	if record == nil {
		return nil
	}
	switch statement.Kind {
	case message.KindExport:
		for _, step := range statement.Steps {
			if earlier, found := c.exportOrders[step.Consumed[0]]; found && earlier != record.id {
				return NoFalseEvidence.Errorf("ledger %d has exported an input of %v before", author, record)
			}
			c.exportOrders[step.Consumed[0]] = record.id
		}
	case message.KindReturn:
		record.isReturned = true
	case message.KindDecline:
		if statement.Reason == message.ReasonIssuerDeclined && statement.Issuer == author {
			record.declinedBy.Add(author)
		}
	default:
	}
	return record.checkDecision()
}

func (r *orderRecord) checkDecision() error {
	if r.isPersisted && r.isReturned {
		return NoFalseEvidence.Errorf("the destination has settled and returned %v", r)
	}
	return nil
}

// ObserveEvent takes the events of an honest ledger in order, each with the time of its block.
func (c *OrderChecker) ObserveEvent(ledger label.LedgerID, now receipt.Timestamp, event *message.Event) error {
	record := c.byID[event.ID]
	switch {
	case event.Kind == message.EventIssued:
		for index := range event.Receipts {
			c.addHolding(ledger, &event.Receipts[index].State, 1)
		}
	case event.Kind == message.EventRedeemed:
		c.addHolding(ledger, &event.Receipts[0].State, -1)
	case record == nil:
		if event.Kind == message.EventRegistered {
			return ConditionsEnforced.Errorf("ledger %d has registered the unknown order %v", ledger, event.ID)
		}
	case event.Kind == message.EventRefused, event.Kind == message.EventRejected && record.order.Sources() == label.NewSet(ledger):
		record.refusedBy.Add(ledger) // A client can have this certificate, whatever the ledger commits later.
	case event.Kind == message.EventRestored:
		record.restoredBy.Add(ledger)
	case event.Kind == message.EventSettled:
		if record.isPersisted {
			return OneController.Errorf("%v is settled again", record)
		}
		if !record.hasValidHeader() {
			return ConditionsEnforced.Errorf("%v is settled, but its header names the issuers %v or wrong counts", record, record.order.Header.Issuers)
		}
		if _, err := receipt.ApplyOrder(record.id, record.order, record.inputs); err != nil {
			return ConditionsEnforced.Errorf("%v is settled, but it does not apply as a whole: %v", record, err)
		}
		record.isPersisted = true
		if record.issuers.Contains(ledger) {
			return c.recordRegistration(ledger, record, now)
		}
		return record.checkDecision()
	case event.Kind == message.EventRegistered:
		header := &record.order.Header
		// An issuer cannot see that a header counts too few of its inputs. No client accepts the hash of the others.
		hasOutputs := event.OutputsHash == receipt.HashRegisteredOutputs(record.outputs, ledger) || !record.hasValidHeader()
		if event.Ledger != header.Destination || event.Ledgers != header.Issuers || !hasOutputs {
			return ConditionsEnforced.Errorf("ledger %d certifies %+v, which does not match %v", ledger, event, record)
		}
		return c.recordRegistration(ledger, record, now)
	}
	return nil
}

func (c *OrderChecker) recordRegistration(issuer label.LedgerID, record *orderRecord, now receipt.Timestamp) error {
	switch {
	case record.registeredBy.Contains(issuer):
		return OneController.Errorf("ledger %d has registered %v again", issuer, record)
	case !record.isSigned:
		return ConditionsEnforced.Errorf("ledger %d has registered %v, which its owners have not signed", issuer, record)
	case !c.isAuthorizedAt(issuer, record, now):
		return TermsEnforced.Errorf("ledger %d has registered %v, which lacks a required signer", issuer, record)
	case c.mergesCash(issuer, record.order, record.inputs):
		return KindsEnforced.Errorf("ledger %d has registered %v, which merges its cash with that of another issuer", issuer, record)
	case record.declinedBy.Subtract(record.repeatedTo).Contains(issuer) && record.hasValidHeader():
		return ConditionsEnforced.Errorf("ledger %d has declined and registered %v", issuer, record)
	}
	record.registeredBy.Add(issuer)
	for index := range record.inputs {
		c.addHolding(issuer, &record.inputs[index], -1)
	}
	for index := range record.outputs {
		c.addHolding(issuer, &record.outputs[index], 1)
	}
	return record.checkDecision()
}

// isAuthorizedAt checks the inputs of record that carry the backing of issuer. No signer can authorize an invalid item.
func (c *OrderChecker) isAuthorizedAt(issuer label.LedgerID, record *orderRecord, now receipt.Timestamp) bool {
	inputs := record.inputs
	for index := range record.order.Items {
		item := &record.order.Items[index]
		outputs := computeItemOutputs(record.id, record.order, index, inputs[:len(item.Inputs)])
		for _, input := range inputs[:len(item.Inputs)] {
			if input.Backing.Contains(issuer) && (len(outputs) == 0 || !c.hasRequiredSigners(record.order, item.Type, &input, outputs, now)) {
				return false
			}
		}
		inputs = inputs[len(item.Inputs):]
	}
	return true
}

func (c *OrderChecker) addHolding(issuer label.LedgerID, state *receipt.State, sign int64) {
	if state.Backing.Contains(issuer) {
		c.holdings[holding{issuer, state.Owner}] += sign * int64(state.SelectShare(issuer).Backing.Total())
	}
}

// RecordSaved records that a client has reported SAVED, with dependsOn for a fast order.
func (c *OrderChecker) RecordSaved(id receipt.OrderID, dependsOn label.Set) {
	if record := c.byID[id]; !record.isSaved || dependsOn.IsEmpty() {
		record.isSaved, record.dependsOn = true, dependsOn
	}
}

// RecordRefused records that a client has reported REFUSED on the word of ledgers: the destination or the only source.
func (c *OrderChecker) RecordRefused(id receipt.OrderID, ledgers label.Set) {
	c.byID[id].refusedBy = c.byID[id].refusedBy.Union(ledgers)
}

// RecordAbandoned records that a client has reported REFUSED on the word of the issuers, because the destination is retired.
func (c *OrderChecker) RecordAbandoned(id receipt.OrderID) { c.byID[id].isAbandoned = true }

// CheckOutcomes needs a quiescent network, in which every ledger that has stopped is retired.
func (c *OrderChecker) CheckOutcomes(dishonest, retired label.Set) error {
	for _, record := range c.orders {
		if err := record.checkOutcome(dishonest, retired); err != nil {
			return err
		}
	}
	return nil
}

// checkOutcome exempts only the limits that docs/trust-model.md states.
func (r *orderRecord) checkOutcome(dishonest, retired label.Set) error {
	if !r.hasValidHeader() {
		return nil // No client signs such an order.
	}
	untrusted, destination := dishonest.Union(retired), r.getDestination()
	issuers := r.issuers.Subtract(untrusted)
	registeredBy := r.registeredBy.Intersect(issuers)
	isPersisted := r.isPersisted && !retired.Contains(destination)
	if r.isSaved && !r.isPersisted && !untrusted.Contains(destination) {
		return SavedOnlyIfPersisted.Errorf("%v was SAVED", r)
	}
	if r.isSaved && r.dependsOn.Intersect(untrusted).IsEmpty() && registeredBy != issuers {
		return SavedIsFinal.Errorf("%v was SAVED", r)
	}
	if r.isAbandoned && !registeredBy.IsEmpty() && !r.issuers.Intersects(dishonest) {
		return RefusedIsFinal.Errorf("%v was REFUSED by its issuers", r)
	}
	// A dishonest destination can refuse falsely and half-apply. So can a dishonest issuer, once the destination is retired.
	if dishonest.Contains(destination) || retired.Contains(destination) && r.issuers.Intersects(dishonest) {
		return nil
	}
	if !r.refusedBy.IsSubsetOf(dishonest) && (!registeredBy.IsEmpty() || isPersisted) {
		return RefusedIsFinal.Errorf("%v was REFUSED", r)
	}
	isFast := r.order.Header.Mode == receipt.ModeFast
	switch {
	case isFast && r.order.IsLocalSplit(): // It changes no owner.
	case !registeredBy.IsEmpty() && registeredBy != issuers,
		isPersisted && !r.restoredBy.Subtract(retired).IsEmpty(),
		!isFast && !issuers.IsEmpty() && !retired.Contains(destination) && isPersisted == registeredBy.IsEmpty():
		return NeverHalfApplied.Errorf("%v", r)
	}
	return nil
}

// CheckOwners needs a quiescent network in which every other ledger is retired. It checks that each
// owner has, in ACTIVE and confirmed receipts, exactly the metal that the registered orders have left it.
func (c *OrderChecker) CheckOwners(honest Ledgers) error {
	differences := maps.Clone(c.holdings)
	for _, holder := range honest {
		holder.ScanReceipts(0, func(view *message.ReceiptView) bool {
			for _, share := range view.State.Backing {
				if issuer := honest[share.Issuer]; issuer != nil && view.Status == message.StatusActive && issuer.IsRegistered(&view.State) {
					differences[holding{share.Issuer, view.State.Owner}] -= int64(share.Quantity)
				}
			}
			return true
		})
	}
	var missing []string
	for key, difference := range differences {
		if difference != 0 && honest[key.issuer] != nil {
			missing = append(missing, fmt.Sprintf("owner %.8s lacks %d of issuer %d", key.owner, difference, key.issuer))
		}
	}
	if len(missing) > 0 {
		return NoMetalLost.Errorf("the holdings differ from the registered orders: %q", slices.Sorted(slices.Values(missing)))
	}
	return nil
}

// CheckSettlementsAreRegistered checks that the remaining issuers have registered every order that an honest ledger has settled.
func (c *OrderChecker) CheckSettlementsAreRegistered(retired label.Set) error {
	for _, record := range c.orders {
		if record.isPersisted && !record.issuers.Subtract(retired).IsSubsetOf(record.registeredBy) {
			return SavedIsFinal.Errorf("%v is undone", record)
		}
	}
	return nil
}

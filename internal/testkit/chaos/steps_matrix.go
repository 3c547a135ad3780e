package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// The ledgers that a step case can fail. The source holds a receipt of the issuer.
const (
	stepIssuer label.LedgerID = iota
	stepSource
	stepDestination
	// secondSource holds the other input of an order that has two. No case fails it.
	secondSource
	// mergeLedgerCount ledgers each hold one input of a merge.
	mergeLedgerCount = 10
)

var roleNames = [...]string{stepIssuer: "issuer", stepSource: "source", stepDestination: "destination"}

// orderShape selects the inputs and items of a scenario's order.
type orderShape int

const (
	singleTransfer orderShape = iota
	// twoIssuerSwap has two owners. secondSource issues its input.
	twoIssuerSwap
	// twoSourceBasket transfers two receipts of stepIssuer.
	twoSourceBasket
	// wideMerge has an input on every ledger. Each but stepSource issues its own.
	wideMerge
)

// protocolBlock is one of the blocks that an order causes.
type protocolBlock struct {
	ledger   label.LedgerID
	name     string
	selector blockSelector
	// sendsMessages is set if the block always sends a message about the order.
	sendsMessages bool
}

// stepScenario is one path through the protocol.
type stepScenario struct {
	name  string
	shape orderShape
	// isFast selects a fast order and fast destinations. The others run under the default policy.
	isFast bool
	// refusal is the reason for which the scenario has its order refused, if any:
	//   - expired delays the Export of the last input until after the deadline.
	//   - input_mismatch gives stepSource a later version of its input.
	//   - issuer_declined makes secondSource withhold the Settle that gave it its input.
	//   - cancelled delays the issuer's ConfirmExport until the owner has cancelled the order.
	refusal message.Reason
	blocks  []protocolBlock
}

func selectFirst(kind message.Kind) blockSelector { return selectLast(kind, 1) }

func selectLast(kind message.Kind, senderCount int) blockSelector {
	return blockSelector{Message: kind, SenderCount: senderCount}
}

// The blocks of several scenarios. A statement can overtake the one that it needs, so an issuer's output selects its block.
var (
	orderBlock       = protocolBlock{stepSource, "order", blockSelector{Request: message.RequestOrder}, true}
	reservationBlock = protocolBlock{stepIssuer, "export", blockSelector{Message: message.KindExport, SenderCount: 1, SentMessage: message.KindConfirmExport}, true}
	decisionBlock    = protocolBlock{stepDestination, "decision", blockSelector{Event: message.EventSettled}, true}
	settleBlock      = protocolBlock{stepSource, "settle", selectFirst(message.KindSettle), false}
	registration     = blockSelector{Message: message.KindSettle, SenderCount: 1, Event: message.EventRegistered}
	returnBlocks     = []protocolBlock{
		{stepSource, "return", selectFirst(message.KindReturn), true},
		{stepIssuer, "return", selectFirst(message.KindReturn), false},
	}
	restoreBlocks = slices.Concat(returnBlocks, []protocolBlock{
		{stepIssuer, "restore", blockSelector{Message: message.KindRestore, SenderCount: 1, SentMessage: message.KindConfirm}, true},
		{stepSource, "confirm", selectFirst(message.KindConfirm), false},
	})
	lateExportBlocks = slices.Concat([]protocolBlock{{stepDestination, "export", selectFirst(message.KindExport), true}}, restoreBlocks)
	// The destination of a merge sends itself no frame, and stepSource issues none of the inputs.
	lastMergeExport        = selectLast(message.KindExport, mergeLedgerCount-1)
	lastMergeConfirmExport = selectLast(message.KindConfirmExport, mergeLedgerCount-2)
)

// listSettlementBlocks returns the blocks of a saved default order, with the given ones before the decision.
func listSettlementBlocks(destinationBlocks ...protocolBlock) []protocolBlock {
	return slices.Concat([]protocolBlock{orderBlock, reservationBlock}, destinationBlocks,
		[]protocolBlock{decisionBlock, settleBlock, {stepIssuer, "registration", registration, false}})
}

// stepScenarios lists, for a refused order, only the blocks that a saved one does not cause.
var stepScenarios = []stepScenario{
	{name: "fast_transfer", isFast: true, blocks: []protocolBlock{
		orderBlock, reservationBlock,
		{stepDestination, "export", selectFirst(message.KindExport), true},
		{stepDestination, "confirm_export", selectFirst(message.KindConfirmExport), false},
		settleBlock,
		{stepIssuer, "registration", registration, true},
		{stepDestination, "confirm", selectFirst(message.KindConfirm), false},
	}},
	{name: "expired_fast_transfer", isFast: true, refusal: message.ReasonExpired, blocks: lateExportBlocks},
	{name: "transfer", blocks: listSettlementBlocks(
		protocolBlock{stepDestination, "export", selectFirst(message.KindExport), false},
		protocolBlock{stepDestination, "confirm_export", selectFirst(message.KindConfirmExport), false},
	)},
	{name: "expired_transfer", refusal: message.ReasonExpired, blocks: lateExportBlocks},
	{name: "cancelled_transfer", refusal: message.ReasonCancelled, blocks: slices.Concat([]protocolBlock{
		{stepDestination, "cancel", blockSelector{Request: message.RequestCancel}, true},
	}, returnBlocks)},
	{name: "swap", shape: twoIssuerSwap, blocks: listSettlementBlocks(
		protocolBlock{stepDestination, "last_export", selectLast(message.KindExport, 2), false},
		protocolBlock{stepDestination, "last_confirm_export", selectLast(message.KindConfirmExport, 2), false},
	)},
	{name: "declined_basket", shape: twoSourceBasket, refusal: message.ReasonIssuerDeclined, blocks: slices.Concat([]protocolBlock{
		{stepIssuer, "decline", blockSelector{SentMessage: message.KindDecline}, true},
		{stepDestination, "decline", selectFirst(message.KindDecline), false},
	}, returnBlocks)},
	{name: "merge", shape: wideMerge, blocks: listSettlementBlocks(
		protocolBlock{stepDestination, "first_export", selectFirst(message.KindExport), false},
		protocolBlock{stepDestination, "last_export", lastMergeExport, false},
		protocolBlock{stepDestination, "last_confirm_export", lastMergeConfirmExport, false},
	)},
	{name: "expired_merge", shape: wideMerge, refusal: message.ReasonExpired, blocks: slices.Concat([]protocolBlock{
		{stepDestination, "decision", blockSelector{Event: message.EventRefused}, true},
		{stepDestination, "last_export", lastMergeExport, true},
	}, restoreBlocks)},
	{name: "declined_merge", shape: wideMerge, refusal: message.ReasonInputMismatch, blocks: []protocolBlock{
		orderBlock,
		{stepDestination, "decline", selectFirst(message.KindDecline), false},
	}},
}

// listSources returns the ledger of each input, in the order of the inputs.
func (s *stepScenario) listSources() []label.LedgerID {
	switch s.shape {
	case singleTransfer:
		return []label.LedgerID{stepSource}
	case wideMerge:
		return label.NewRangeSet(mergeLedgerCount).Members()
	default:
		return []label.LedgerID{stepSource, secondSource}
	}
}

func (s *stepScenario) getLedgerCount() int {
	return int(max(stepDestination, slices.Max(s.listSources()))) + 1
}

func (s *stepScenario) listDishonestLedgers() []label.LedgerID {
	if s.refusal == message.ReasonIssuerDeclined {
		return []label.LedgerID{secondSource}
	}
	return nil
}

func (s *stepScenario) canShareCluster(other *stepScenario) bool {
	return s.shape == other.shape && s.isFast == other.isFast && slices.Equal(s.listDishonestLedgers(), other.listDishonestLedgers())
}

func (b *protocolBlock) listPhases() []phase {
	phases := []phase{phaseReceived, phaseProposed, phaseLeaderSynced, phaseSynced, phaseCertified, phaseLeaderDelivered, phaseCommitted, phaseDelivered}
	return slices.DeleteFunc(phases, func(current phase) bool {
		return (current == phaseReceived && !b.selector.hasInput()) ||
			((current == phaseLeaderDelivered || current == phaseDelivered) && !b.sendsMessages)
	})
}

// stepCase is one fault of a whole ledger at one step of one order.
type stepCase struct {
	scenario *stepScenario
	block    protocolBlock
	phase    phase
	fault    Kind
	// isLong makes the outage last longer than the order's lifetime.
	isLong bool
	// holdTime is how long the block stays in its phase before the fault.
	holdTime time.Duration
}

// preventsRegistration reports whether a default order cannot be SAVED until the fault ends.
func (c stepCase) preventsRegistration() bool {
	// A partitioned issuer commits the Settle that it has, and clients reach it.
	mayRegister := c.block.selector == registration && c.fault == Partition && c.phase != phaseReceived
	mayComplete := c.phase == phaseLeaderDelivered || c.phase == phaseDelivered
	return !c.scenario.isFast && c.block.ledger == stepIssuer && !mayRegister && !mayComplete
}

// String returns SCENARIO/ROLE/BLOCK/PHASE/FAULT/OUTAGE.
func (c stepCase) String() string {
	outage := "short"
	if c.isLong {
		outage = "long"
	}
	return fmt.Sprintf("%s/%s/%s/%s/%s/%s", c.scenario.name, roleNames[c.block.ledger], c.block.name, c.phase, c.fault, outage)
}

func listStepCases(holdTime time.Duration) (cases []stepCase) {
	for index := range stepScenarios {
		scenario := &stepScenarios[index]
		addStep := func(block protocolBlock, current phase) {
			for _, fault := range []Kind{Kill, Partition} {
				cases = append(cases, stepCase{scenario, block, current, fault, false, holdTime}, stepCase{scenario, block, current, fault, true, holdTime})
			}
		}
		if scenario.refusal == message.ReasonNone {
			for role := range roleNames {
				addStep(protocolBlock{ledger: label.LedgerID(role), name: orderBlock.name, selector: orderBlock.selector}, phaseUnsubmitted)
			}
		}
		for _, block := range scenario.blocks {
			for _, current := range block.listPhases() {
				addStep(block, current)
			}
		}
	}
	return cases
}

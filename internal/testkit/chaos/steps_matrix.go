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
	transferLedgerCount = 3
	// mergeLedgerCount ledgers each hold one input of a merge.
	mergeLedgerCount = 10
)

var roleNames = [...]string{stepIssuer: "issuer", stepSource: "source", stepDestination: "destination"}

// refusalCause is how a scenario makes the destination refuse its order.
type refusalCause int

const (
	noRefusal refusalCause = iota
	// lateExport delays the Export of the last input until after the deadline.
	lateExport
	// staleInput makes stepSource decline, because it has a later version of its input.
	staleInput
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
	name                 string
	isMerge, isConfirmed bool
	// needsFast marks a path on which the destination settles before the Confirm. The others run under the default policy.
	needsFast bool
	refusal   refusalCause
	blocks    []protocolBlock
}

func selectFirst(kind message.Kind) blockSelector {
	return blockSelector{Message: kind, SenderCount: 1}
}

// The destination of a merge sends itself no frame, and stepSource issues none of the inputs.
var (
	lastExport  = blockSelector{Message: message.KindExport, SenderCount: mergeLedgerCount - 1}
	lastConfirm = blockSelector{Message: message.KindConfirm, SenderCount: mergeLedgerCount - 2}
)

var expiredTransferBlocks = []protocolBlock{
	{stepDestination, "export", selectFirst(message.KindExport), true},
	{stepSource, "return", selectFirst(message.KindReturn), true},
	{stepIssuer, "return", selectFirst(message.KindReturn), true},
	{stepIssuer, "restore", selectFirst(message.KindRestore), false},
	{stepSource, "confirm", selectFirst(message.KindConfirm), false},
}

// stepScenarios lists, for a refused order, only the blocks that a saved one does not cause.
var stepScenarios = []stepScenario{
	{name: "transfer", needsFast: true, blocks: []protocolBlock{
		{stepSource, "order", blockSelector{}, true},
		{stepDestination, "export", selectFirst(message.KindExport), true},
		{stepIssuer, "export", selectFirst(message.KindExport), true},
		{stepSource, "settle", selectFirst(message.KindSettleNotice), false},
		{stepIssuer, "settle", selectFirst(message.KindSettle), false},
		{stepDestination, "confirm", selectFirst(message.KindConfirm), false},
	}},
	{name: "confirmed_transfer", isConfirmed: true, blocks: []protocolBlock{
		{stepSource, "order", blockSelector{}, true},
		{stepDestination, "export", selectFirst(message.KindExport), false},
		{stepIssuer, "export", selectFirst(message.KindExport), true},
		{stepDestination, "confirm", selectFirst(message.KindConfirm), false},
		{stepDestination, "decision", blockSelector{IsDecision: true}, true},
		{stepSource, "settle", selectFirst(message.KindSettleNotice), false},
		{stepIssuer, "settle", selectFirst(message.KindSettle), false},
	}},
	{name: "expired_transfer", needsFast: true, refusal: lateExport, blocks: expiredTransferBlocks},
	{name: "expired_confirmed_transfer", isConfirmed: true, refusal: lateExport, blocks: expiredTransferBlocks},
	{name: "merge", isMerge: true, blocks: []protocolBlock{
		{stepSource, "order", blockSelector{}, true},
		{stepDestination, "first_export", selectFirst(message.KindExport), false},
		{stepDestination, "last_export", lastExport, false},
		{stepIssuer, "export", selectFirst(message.KindExport), true},
		{stepDestination, "last_confirm", lastConfirm, false},
		{stepDestination, "decision", blockSelector{IsDecision: true}, true},
		{stepSource, "settle", selectFirst(message.KindSettleNotice), false},
		{stepIssuer, "settle", selectFirst(message.KindSettle), false},
	}},
	{name: "expired_merge", isMerge: true, refusal: lateExport, blocks: []protocolBlock{
		{stepDestination, "decision", blockSelector{IsDecision: true}, true},
		{stepDestination, "last_export", lastExport, true},
		{stepSource, "return", selectFirst(message.KindReturn), true},
		{stepIssuer, "return", selectFirst(message.KindReturn), true},
		{stepIssuer, "restore", selectFirst(message.KindRestore), false},
		{stepSource, "confirm", selectFirst(message.KindConfirm), false},
	}},
	{name: "declined_merge", isMerge: true, refusal: staleInput, blocks: []protocolBlock{
		{stepSource, "order", blockSelector{}, true},
		{stepDestination, "decline", selectFirst(message.KindDecline), false},
	}},
}

func (s *stepScenario) getLedgerCount() int {
	if s.isMerge {
		return mergeLedgerCount
	}
	return transferLedgerCount
}

func (s *stepScenario) canShareCluster(other *stepScenario) bool {
	return s.isMerge == other.isMerge && s.needsFast == other.needsFast
}

func (b *protocolBlock) listPhases() []phase {
	phases := []phase{phaseReceived, phaseProposed, phaseLeaderSynced, phaseSynced, phaseCertified, phaseLeaderDelivered, phaseCommitted, phaseDelivered}
	return slices.DeleteFunc(phases, func(current phase) bool {
		// The input of a decision is a timer, or that of another listed block.
		return (current == phaseReceived && b.selector.IsDecision) ||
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
		if scenario.refusal == noRefusal {
			for role := range roleNames {
				addStep(protocolBlock{ledger: label.LedgerID(role), name: "order"}, phaseUnsubmitted)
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

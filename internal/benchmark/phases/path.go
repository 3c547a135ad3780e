package phases

import (
	"cmp"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// stage is a role in which a ledger, or the client, handles an order.
type stage int

const (
	stageClient stage = iota
	stageSource
	stageReserve
	stageDestination
	stageRegister
	stageOutcome
)

var stageNames = [...]string{"client", "source", "reserve", "destination", "register", "outcome"}

// step is a part of a stage. The stages of the client have only stepWhole.
type step int

const (
	stepWhole   step = iota
	stepHold         // from the sender's commit until it sends the message
	stepTransit      // until the leader has read the input
	stepPool         // until it proposes a block with it
	stepBlock        // until that block commits
	stepParked       // until the commit of a later block that acts on the input
)

var stepNames = [...]string{"", " hold", " transit", " pool", " block", " parked"}

type phase struct {
	stage stage
	step  step
}

func (p phase) String() string { return stageNames[p.stage] + stepNames[p.step] }

func comparePhases(a, b phase) int {
	return cmp.Or(cmp.Compare(a.stage, b.stage), cmp.Compare(a.step, b.step))
}

// span is one phase of one order. For the steps of a channel, ledger is the receiver and peer the sender.
type span struct {
	phase
	ledger, peer label.LedgerID
	duration     time.Duration
}

// path is the chain of causes of an order's outcome, last one first. Its durations sum to the latency.
type path struct {
	order          *loadgen.SampledOrder
	generatorIndex int
	spans          []span
	// start is the start of the last span.
	start receipt.Timestamp
}

func (p *path) getLatency() time.Duration { return p.order.Finished.Sub(p.order.Ready) }

func (p *path) prependSpan(added phase, ledger, peer label.LedgerID, start receipt.Timestamp) {
	p.spans, p.start = append(p.spans, span{added, ledger, peer, p.start.Sub(start)}), start
}

type ledgerRecord struct {
	ledger label.LedgerID
	tracing.Record
}

type blockKey struct {
	ledger label.LedgerID
	height uint64
}

type blockTimeKey struct {
	ledger label.LedgerID
	time   receipt.Timestamp
}

type sendKey struct {
	blockKey
	receiver label.LedgerID
}

// recordIndex holds the records of all replicas.
type recordIndex struct {
	blocks       map[blockKey]tracing.Record
	blockHeights map[blockTimeKey]uint64
	sendTimes    map[sendKey]receipt.Timestamp
	inputs       map[tracing.OrderKey][]ledgerRecord
	settlements  map[tracing.OrderKey]blockKey
}

func newRecordIndex(samples []Sample) *recordIndex {
	index := &recordIndex{
		blocks: map[blockKey]tracing.Record{}, blockHeights: map[blockTimeKey]uint64{}, sendTimes: map[sendKey]receipt.Timestamp{},
		inputs: map[tracing.OrderKey][]ledgerRecord{}, settlements: map[tracing.OrderKey]blockKey{},
	}
	for _, sample := range samples {
		for id, replica := range sample.Replicas {
			for _, record := range replica.Records {
				index.addRecord(id.Ledger, record)
			}
		}
	}
	return index
}

func (x *recordIndex) addRecord(ledger label.LedgerID, record tracing.Record) {
	block := blockKey{ledger, record.Height}
	switch record.Kind {
	case tracing.KindBlock:
		x.blocks[block], x.blockHeights[blockTimeKey{ledger, record.BlockTime}] = record, record.Height
	case tracing.KindSend:
		key := sendKey{block, record.Peer}
		x.sendTimes[key] = min(cmp.Or(x.sendTimes[key], receipt.Never), record.Time)
	case tracing.KindRequest, tracing.KindMessage:
		x.inputs[record.Order] = append(x.inputs[record.Order], ledgerRecord{ledger, record})
	case tracing.KindSettled:
		x.settlements[record.Order] = block
	}
}

// findLastInput returns the input that enabled block to act on an order.
func findLastInput(inputs []ledgerRecord, block blockKey) (last *ledgerRecord) {
	for index := range inputs {
		input := &inputs[index]
		isEarlier := last != nil && cmp.Or(cmp.Compare(input.Height, last.Height), cmp.Compare(input.Time, last.Time)) < 0
		if input.ledger == block.ledger && input.Height <= block.height && !isEarlier {
			last = input
		}
	}
	return last
}

// findRegistration returns the last input that brought the settlement to an issuer before the client had its outcome, or nil.
// It compares the proposal's time, because a follower can commit and push the outcome before the leader commits.
func (x *recordIndex) findRegistration(order *loadgen.SampledOrder, settlement blockKey) (last *ledgerRecord) {
	inputs, settledBlockTime, lastCommit := x.inputs[order.Key], x.blocks[settlement].BlockTime, receipt.Timestamp(0)
	for index := range inputs {
		input := &inputs[index]
		isSettle := input.Kind == tracing.KindMessage && input.Peer == settlement.ledger && input.BlockTime == settledBlockTime
		block := x.blocks[blockKey{input.ledger, input.Height}]
		if isSettle && slices.Contains(order.Issuers, int(input.ledger)) && block.Time > lastCommit && block.BlockTime <= order.Finished {
			last, lastCommit = input, block.Time
		}
	}
	return last
}

// buildPath follows the causes of order's outcome back to its submission. It returns nil if a record is missing.
func (x *recordIndex) buildPath(order *loadgen.SampledOrder) *path {
	settlement, isSettled := x.settlements[order.Key]
	if !isSettled {
		return nil
	}
	inputs, block, current := x.inputs[order.Key], settlement, stageDestination
	input := x.findRegistration(order, settlement)
	if input != nil {
		block, current = blockKey{input.ledger, input.Height}, stageRegister
	} else {
		input = findLastInput(inputs, block)
	}
	result := &path{order: order, start: order.Finished}
	result.prependSpan(phase{stage: stageOutcome}, block.ledger, block.ledger, min(x.blocks[block].Time, order.Finished))
	// Each input is used at most once, unless the records are inconsistent.
	for range inputs {
		if input == nil {
			return nil
		}
		if input.Kind == tracing.KindRequest {
			current = stageSource
		}
		if !x.prependLedgerSpans(result, current, input, block) {
			return nil
		}
		if input.Kind == tracing.KindRequest {
			result.prependSpan(phase{current, stepTransit}, input.ledger, input.ledger, order.Submitted)
			result.prependSpan(phase{stage: stageClient}, input.ledger, input.ledger, order.Ready)
			return result
		}
		height, isKnown := x.blockHeights[blockTimeKey{input.Peer, input.BlockTime}]
		sendTime, isSent := x.sendTimes[sendKey{blockKey{input.Peer, input.PeerHeight}, input.ledger}]
		if !isKnown || !isSent {
			return nil
		}
		block = blockKey{input.Peer, height}
		result.prependSpan(phase{current, stepTransit}, input.ledger, input.Peer, sendTime)
		result.prependSpan(phase{current, stepHold}, input.ledger, input.Peer, x.blocks[block].Time)
		input, current = findLastInput(inputs, block), stageReserve
		if block == settlement {
			current = stageDestination
		}
	}
	return nil
}

// prependLedgerSpans covers the time from the arrival of input to the commit of actingBlock.
func (x *recordIndex) prependLedgerSpans(result *path, current stage, input *ledgerRecord, actingBlock blockKey) (isComplete bool) {
	block, found := x.blocks[blockKey{input.ledger, input.Height}]
	if input.Height != actingBlock.height {
		result.prependSpan(phase{current, stepParked}, input.ledger, input.ledger, block.Time)
	}
	result.prependSpan(phase{current, stepBlock}, input.ledger, input.ledger, block.BlockTime)
	result.prependSpan(phase{current, stepPool}, input.ledger, input.ledger, input.Time)
	return found
}

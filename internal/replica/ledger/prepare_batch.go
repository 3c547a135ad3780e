package ledger

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// PreparedBatch is one channel batch, hashed, verified and ready for ExecuteBlock.
type PreparedBatch struct {
	Sender   label.LedgerID
	SendTime receipt.Timestamp
	// SenderHeight is the height of the sender's header that certified the batch.
	SenderHeight uint64
	// Encoded holds the batch's messages. They must not change until Release.
	Encoded [][]byte

	// arena.summaries[firstIndex+i] belongs to Encoded[i].
	arena      *batchArena
	firstIndex int
	ownsArena  bool
}

// batchArena is the result of one call of PrepareBatches. It keeps only what is
// expensive to compute, contiguously. A decoded statement takes about 30 cache
// lines, and decoding it again into one reused value costs less than loading
// them (journal/ledger-speed.md).
type batchArena struct {
	// fill computes the other fields, under fillOnce.
	fill     func()
	fillOnce sync.Once

	summaries  []messageSummary
	digests    []receipt.Digest
	exports    []plannedExport
	planMemory planLists
	outputs    preparedOutputs
	// unsignedSteps maps a message's index to its steps whose signature is invalid.
	unsignedSteps map[int][]int
}

type messageSummary struct {
	kind                     message.Kind
	isMalformed, hasOneState bool
	hasSeveralIssuers        bool
	hasCopyMark              bool
	// The roles of this ledger that the message is for.
	isForSource, isForDestination, isForIssuer bool
	// isSingleTransfer marks an Export or Settle of one transfer, if its step and signature are valid.
	isSingleTransfer bool
	// source, destination and mode are those of a statement's first state.
	source, destination label.LedgerID
	mode                receipt.Mode
	// inputCount and source are those of a ConfirmExport.
	inputCount uint16
	// The arena's outputs in this range are those of an Export to this issuer.
	outputStart, outputEnd uint32
	// The arena's digests in this range are the order ID, and the statement's Digests or a Confirm's Transit.
	digestStart, digestEnd uint32
	// hasPlan marks an Export that is at exportIndex in the arena's exports.
	hasPlan     bool
	exportIndex uint32
	// receiptID and version are those of the first receipt that the message names.
	receiptID receipt.ID
	version   uint64
}

// workspace is the memory that one call of PrepareRequests or PrepareBatches reuses for each input.
type workspace struct {
	message    preparedMessage
	request    message.Request
	signatures signatureBatch
	planner    settlementPlanner
	outputs    outputPreparer
	hasher     transition.TransferHasher
	unhashed   []unhashedTransfer
}

var (
	arenaPool     = sync.Pool{New: func() any { return &batchArena{unsignedSteps: map[int][]int{}} }}
	workspacePool = sync.Pool{New: func() any { return new(workspace) }}
)

// Release recycles the memory of b and of the batches that were prepared with
// it, none of which may be used afterwards. It is optional, and must be called
// at most once among all copies of b.
func (b *PreparedBatch) Release() {
	if arena := b.arena; b.ownsArena {
		arena.summaries, arena.digests, arena.outputs = arena.summaries[:0], arena.digests[:0], arena.outputs[:0]
		// The exports alias the block's payload, which the reused arena would keep from being
		// collected.
		clear(arena.exports)
		arena.exports = arena.exports[:0]
		arena.planMemory.reset()
		arena.fill, arena.fillOnce = nil, sync.Once{}
		clear(arena.unsignedSteps)
		arenaPool.Put(arena)
	}
	b.arena, b.ownsArena = nil, false
}

// PrepareBatches hashes the Encoded messages of each batch, whose exported
// fields the caller has set, and verifies all their signatures in one call.
// Replay must call it too: an invalid signature changes what a block does.
func (p *preparer) PrepareBatches(batches []PreparedBatch) { p.DeferBatches(batches, p.verifier)() }

// DeferBatches is PrepareBatches with verifier, at the first use of one of batches, or at an
// earlier call of prepare. Any thread may call prepare, until Release.
func (p *preparer) DeferBatches(batches []PreparedBatch, verifier signing.Verifier) (prepare func()) {
	arena, messageCount := arenaPool.Get().(*batchArena), 0
	for index := range batches {
		batch := &batches[index]
		batch.arena, batch.firstIndex, batch.ownsArena = arena, messageCount, index == 0
		messageCount += len(batch.Encoded)
	}
	arena.fill = func() { p.fillArena(arena, batches, verifier) }
	return func() { arena.fillOnce.Do(arena.fill) }
}

func (p *preparer) fillArena(arena *batchArena, batches []PreparedBatch, verifier signing.Verifier) {
	work := workspacePool.Get().(*workspace)
	defer workspacePool.Put(work)
	for index := range batches {
		batch := &batches[index]
		for _, encoded := range batch.Encoded {
			itemStart, messageIndex := len(work.signatures.items), len(arena.summaries)
			arena.summaries = append(arena.summaries, p.summarizeMessage(arena, work, batch, encoded))
			table.PrefetchSpare(arena.summaries)
			table.PrefetchSpare(arena.digests)
			if arena.summaries[messageIndex].isSingleTransfer {
				work.deferTransfer(messageIndex, itemStart, arena.storeDigests)
			}
		}
	}
	work.hashTransfers(arena.storeDigests)
	for _, use := range work.signatures.takeInvalidUses(verifier) {
		arena.unsignedSteps[use.inputIndex] = append(arena.unsignedSteps[use.inputIndex], use.stepIndex)
		arena.summaries[use.inputIndex].isSingleTransfer = false
	}
}

func (p *preparer) summarizeMessage(arena *batchArena, work *workspace, batch *PreparedBatch, encoded []byte) messageSummary {
	m := &work.message
	m.HashedIssuers = label.Set{}
	if wire.PeekKind(encoded) == message.KindSettle { // Only the registry uses its digests.
		m.HashedIssuers.Add(p.id)
	}
	isTransfer, err := m.ParseTransfer(p.genesis.Network, batch.Sender, encoded)
	if err != nil {
		return messageSummary{kind: m.Kind, isMalformed: true}
	}
	p.assignRoles(m, encoded)
	p.addExportSignatures(&work.signatures, m, len(arena.summaries))
	summary := messageSummary{
		kind: m.Kind, isForDestination: m.isForDestination, isForIssuer: m.issuers.Contains(p.id), hasSeveralIssuers: m.issuers.Len() > 1,
		isForSource: m.Kind == message.KindSettleNotice || (m.Kind == message.KindSettle && countInputs(&m.Order.Order, p.id) > 0),
		digestStart: uint32(len(arena.digests)), receiptID: m.ReceiptID,
	}
	if len(m.States) > 0 {
		summary.receiptID, summary.version, summary.hasOneState = m.States[0].ID, m.States[0].Version, len(m.States) == 1
		summary.source, summary.destination, summary.mode = m.States[0].Controller, m.Order.Header.Destination, m.Order.Header.Mode
	}
	arena.digests = append(append(arena.digests, receipt.Digest(m.OrderID)), m.Digests()...)
	if m.Kind == message.KindConfirm {
		arena.digests = append(arena.digests, m.Transit)
	}
	summary.isSingleTransfer, summary.hasCopyMark = isTransfer, m.hasCopyMark()
	summary.outputStart = uint32(len(arena.outputs))
	needsOutputs := summary.isForIssuer && canPrepareSettle(&m.Message, m.Author, p.id)
	if isTransfer {
		hasOutput := work.hasher.AddStatement(p.genesis.Network, &m.Statement, needsOutputs)
		if needsOutputs && hasOutput { // storeDigests completes it.
			arena.outputs = arena.outputs.appendOutput(&receipt.Digest{}, &receipt.Digest{}, &summary.receiptID)
		}
	} else if needsOutputs {
		arena.outputs = work.outputs.appendOutputs(arena.outputs, &m.Message, m.Steps, p.id)
	}
	summary.outputEnd = uint32(len(arena.outputs))
	if m.isForDestination && m.Kind == message.KindExport && m.sources.Len() == 1 && !m.hasInvalidStep() {
		summary.exportIndex = uint32(len(arena.exports))
		summary.hasPlan = arena.planExport(&work.planner, heldExport{m, batch.SenderHeight})
	}
	summary.digestEnd = uint32(len(arena.digests))
	return summary
}

func (a *batchArena) storeDigests(messageIndex int, digests *transition.TransferDigests) {
	summary := &a.summaries[messageIndex]
	stored := a.digests[summary.digestStart:summary.digestEnd]
	stored[0] = receipt.Digest(digests.OrderID)
	stored[1], stored[2] = transition.SelectStepDigests(summary.kind, digests)
	for output := range a.outputs[summary.outputStart:summary.outputEnd].iterateOutputs {
		*output.getTransit(), *output.getDigest() = digests.Transit, digests.Output
	}
	if summary.hasPlan {
		a.exports[summary.exportIndex].setDigests(digests)
	}
}

func (b *PreparedBatch) getSummary(index int) *messageSummary {
	b.arena.fillOnce.Do(b.arena.fill)
	return &b.arena.summaries[b.firstIndex+index]
}

// GetOrderID returns the order that the message at index is about, or zero.
func (b *PreparedBatch) GetOrderID(index int) receipt.OrderID {
	if digests := b.getDigests(b.getSummary(index)); len(digests) > 0 {
		return receipt.OrderID(digests[0])
	}
	return receipt.OrderID{}
}

func (b *PreparedBatch) getDigests(summary *messageSummary) []receipt.Digest {
	return b.arena.digests[summary.digestStart:summary.digestEnd]
}

func (b *PreparedBatch) getOutputs(summary *messageSummary) preparedOutputs {
	return b.arena.outputs[summary.outputStart:summary.outputEnd]
}

// reloadStatement decodes the well-formed message at index into statement.
func (b *PreparedBatch) reloadStatement(index int, statement *transition.Statement) {
	digests := b.getDigests(b.getSummary(index))
	statement.Reload(b.Sender, b.Encoded[index], receipt.OrderID(digests[0]), digests[1:])
	for _, stepIndex := range b.arena.unsignedSteps[b.firstIndex+index] {
		statement.Steps[stepIndex].Err = ErrInvalidSignature
	}
}

// VisitObservations calls visit for what an auditor compares in a prepared batch: each
// state of an Export to this destination, with its version; each Settle to this
// source, as KindSettle; and each Return. It rarely has to decode a message.
func (b *PreparedBatch) VisitObservations(visit func(kind message.Kind, orderID *receipt.OrderID, exported message.ReceiptVersion)) {
	for index := range b.Encoded {
		summary := b.getSummary(index)
		if summary.isMalformed {
			continue
		}
		orderID := (*receipt.OrderID)(&b.arena.digests[summary.digestStart])
		switch isExport := summary.isForDestination && summary.kind == message.KindExport; {
		case summary.isForSource:
			visit(message.KindSettle, orderID, message.ReceiptVersion{})
		case summary.kind == message.KindReturn || (isExport && summary.hasOneState):
			visit(summary.kind, orderID, message.ReceiptVersion{ID: summary.receiptID, Version: summary.version})
		case isExport && summary.hasPlan:
			for _, input := range b.arena.exports[summary.exportIndex].plan.inputs {
				visit(message.KindExport, orderID, message.ReceiptVersion{ID: input.ID, Version: input.Version})
			}
		case isExport:
			work := workspacePool.Get().(*workspace)
			b.reloadStatement(index, &work.message.Statement)
			for _, state := range work.message.States {
				visit(message.KindExport, orderID, message.ReceiptVersion{ID: state.ID, Version: state.Version})
			}
			workspacePool.Put(work)
		}
	}
}

package ledger

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/destination"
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

	summaries []messageSummary
	// routes has the route of each message. The scheduler reads nothing else, so it misses the cache rarely.
	routes []route
	// unsignedSteps maps a message's index to its steps that have an invalid signature.
	unsignedSteps map[int][]int
}

type messageSummary struct {
	kind message.Kind
	// isInvalidStatement means that the message or one of its steps is evidence against its author.
	isMalformed, isInvalidStatement bool
	hasOneState                     bool
	// The roles of this ledger that an Export or a Settle is for. isForIssuer covers every statement.
	isForSource, isForDestination, isForIssuer bool
	// precedesConfirmation means that the batch continues with its author's ConfirmExport of this Export's order.
	precedesConfirmation bool
	// awaitsThirdLedger means that the Export's order has an issuer besides its author and this ledger.
	awaitsThirdLedger bool

	orderID receipt.OrderID
	// receiptID and version are those of the first receipt that the message names.
	receiptID receipt.ID
	version   uint64
}

// workspace is the memory that one call of PrepareRequests or PrepareBatches reuses for each input.
type workspace struct {
	message    block.Message
	request    message.Request
	signatures signatureBatch
	hasher     transition.OrderIDHasher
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
		arena.summaries, arena.routes, arena.fill, arena.fillOnce = arena.summaries[:0], arena.routes[:0], nil, sync.Once{}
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
	storeID := func(index int, id receipt.OrderID) { arena.summaries[index].orderID = id }
	for index := range batches {
		for _, encoded := range batches[index].Encoded {
			arena.summaries = append(arena.summaries, messageSummary{})
			table.PrefetchSpare(arena.summaries)
			itemStart, messageIndex, statement := len(work.signatures.items), len(arena.summaries)-1, &work.message.Statement
			lacksID, err := statement.Check(p.genesis.Network, batches[index].Sender, encoded)
			if err != nil {
				arena.summaries[messageIndex] = messageSummary{kind: statement.Kind, isMalformed: true, isInvalidStatement: statement.Kind.IsStatement()}
				continue
			}
			p.summarizeMessage(&arena.summaries[messageIndex], statement)
			p.addExportSignatures(&work.signatures, statement, messageIndex)
			if lacksID {
				work.hasher.AddTransfer(p.genesis.Network, &statement.Order.Order, &statement.States[0])
				work.deferTransfer(messageIndex, itemStart, storeID)
			}
		}
	}
	work.hashTransfers(storeID)
	for index := range arena.summaries {
		arena.routes = append(arena.routes, selectMessageRoute(&arena.summaries[index]))
	}
	for index := range batches {
		markConfirmedExports(arena.summaries[batches[index].firstIndex:][:len(batches[index].Encoded)])
	}
	for _, use := range work.signatures.takeInvalidUses(verifier) {
		arena.unsignedSteps[use.inputIndex] = append(arena.unsignedSteps[use.inputIndex], use.stepIndex)
		arena.summaries[use.inputIndex].isInvalidStatement = true
	}
}

// markConfirmedExports takes the summaries of one batch. A source that is an issuer sends the two messages together.
func markConfirmedExports(summaries []messageSummary) {
	for index := 1; index < len(summaries); index++ {
		export, next := &summaries[index-1], &summaries[index]
		export.precedesConfirmation = export.isForDestination && next.kind == message.KindConfirmExport && next.orderID == export.orderID
	}
}

func (p *preparer) summarizeMessage(summary *messageSummary, m *transition.Statement) {
	summary.kind, summary.orderID, summary.receiptID = m.Kind, m.OrderID, m.ReceiptID
	summary.isForSource = m.Kind == message.KindSettleNotice || m.Kind == message.KindSettle && block.CountInputs(&m.Order.Order, p.id) > 0
	if len(m.States) == 0 {
		return
	}
	summary.receiptID, summary.version, summary.hasOneState = m.States[0].ID, m.States[0].Version, len(m.States) == 1
	summary.isForIssuer = block.CollectIssuers(m.States).Contains(p.id)
	summary.isForDestination = m.Kind == message.KindExport && m.Order.Header.Destination == p.id && destination.IsCompleteExport(&m.Message, m.Author)
	summary.awaitsThirdLedger = !m.Order.Header.Issuers.IsSubsetOf(label.NewSet(m.Author, p.id))
	for index := range m.Steps {
		summary.isInvalidStatement = summary.isInvalidStatement || m.Steps[index].Err != nil
	}
}

// addExportSignatures adds the signatures of each Export step of m that carries this issuer's backing to batch.
func (p *preparer) addExportSignatures(batch *signatureBatch, m *transition.Statement, messageIndex int) {
	if m.Kind != message.KindExport {
		return
	}
	// Per signature of the message: its items in batch, or none yet.
	ranges := append(make([]itemRange, 0, 4), make([]itemRange, len(m.Signatures))...)
	for stepIndex := range m.Steps {
		step := &m.Steps[stepIndex]
		if step.Err != nil || !step.States[0].Backing.Contains(p.id) {
			continue
		}
		for _, index := range m.AppendSignatureIndexes(make([]int, 0, 1), step) {
			if ranges[index].end == 0 {
				ranges[index] = batch.addSignature(&m.Signatures[index], &m.OrderID)
			}
			batch.uses = append(batch.uses, signatureUse{ranges[index], messageIndex, stepIndex})
		}
	}
}

func (b *PreparedBatch) getSummary(index int) *messageSummary {
	b.arena.fillOnce.Do(b.arena.fill)
	return &b.arena.summaries[b.firstIndex+index]
}

func (b *PreparedBatch) getRoutes() []route {
	b.arena.fillOnce.Do(b.arena.fill)
	return b.arena.routes[b.firstIndex:][:len(b.Encoded)]
}

func (b *PreparedBatch) sumMessageBytes() (byteCount int) {
	for _, encoded := range b.Encoded {
		byteCount += len(encoded)
	}
	return byteCount
}

// GetOrderID returns the order that the message at index is about, or zero.
func (b *PreparedBatch) GetOrderID(index int) receipt.OrderID { return b.getSummary(index).orderID }

// loadMessage decodes the well-formed message at index into loaded.
func (b *PreparedBatch) loadMessage(index int, loaded *block.Message) {
	summary := b.getSummary(index)
	loaded.Load(b.Sender, b.SenderHeight, &summary.orderID, b.Encoded[index])
	loaded.PrecedesConfirmation = summary.precedesConfirmation
	if summary.isInvalidStatement {
		loaded.UnsignedSteps = b.arena.unsignedSteps[b.firstIndex+index]
	}
}

// VisitObservations calls visit for what an auditor compares in a prepared batch: each
// state of an Export to this destination, with its version; each Settle to this
// source, as KindSettle; and each Return. It decodes only an Export with several states.
func (b *PreparedBatch) VisitObservations(visit func(kind message.Kind, orderID *receipt.OrderID, exported message.ReceiptVersion)) {
	for index := range b.Encoded {
		switch summary := b.getSummary(index); {
		case summary.isMalformed:
		case summary.isForSource:
			visit(message.KindSettle, &summary.orderID, message.ReceiptVersion{})
		case summary.kind == message.KindReturn || (summary.isForDestination && summary.hasOneState):
			visit(summary.kind, &summary.orderID, message.ReceiptVersion{ID: summary.receiptID, Version: summary.version})
		case summary.isForDestination:
			work := workspacePool.Get().(*workspace)
			b.loadMessage(index, &work.message)
			for _, exported := range work.message.States {
				visit(message.KindExport, &summary.orderID, message.ReceiptVersion{ID: exported.ID, Version: exported.Version})
			}
			workspacePool.Put(work)
		}
	}
}

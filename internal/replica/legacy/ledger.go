// Package legacy holds the frozen rules of versions 0 to 3. They execute the blocks
// of a ledger from an earlier release, up to and including its upgrade block.
// The results are certified, so they must never change: see TestRecordedBlocks.
package legacy

import (
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Config identifies a ledger. Its fields are those of ledger.Config.
type Config struct {
	ID                    label.LedgerID
	Genesis               *proof.Manifest
	TombstoneMemoryBytes  int
	ParkedStepMemoryBytes int
	// RunParallel calls work for each index below count, possibly concurrently, and returns when all calls have.
	RunParallel func(count int, work func(index int))
}

// Block is the input of ExecuteBlock. A quorum has verified its requests and the certificates of its batches.
type Block struct {
	Height uint64
	Time   receipt.Timestamp
	// Unresponsive holds the ledgers that have stopped acknowledging their channels.
	Unresponsive label.Set
	// RulesVersion applies from this block on, if it is above the one in effect.
	RulesVersion uint8
	Requests     [][]byte
	Batches      []Batch
}

// Batch is one batch of a channel.
type Batch struct {
	Sender   label.LedgerID
	SendTime receipt.Timestamp
	// SenderHeight is the height of the sender's header that certified the batch.
	SenderHeight uint64
	Encoded      [][]byte
}

// Ledger executes blocks. It is not safe for concurrent use.
type Ledger struct {
	preparer
	tables
	cache

	block     Block
	output    Output
	ownerKeys []uint64
	// localMessages holds the encoded messages to this ledger that are not yet applied.
	localMessages [][]byte
	// blockConfirms and postponedConfirms are empty outside applyBatches.
	blockConfirms     map[blockConfirm]bool
	postponedConfirms []exportConfirmation
	// readyOrders holds the waiting orders to evaluate again.
	readyOrders []receipt.OrderID
	// pinChanges holds the block's changes to archivePins, sorted by height.
	pinChanges []pinChange
	// workBytes counts toward maxPhaseWorkBytes.
	workBytes int
	// stepCheckCount counts toward maxBlockStepChecks.
	stepCheckCount int
	// prunedDecisionCount counts the decisions of the groups that the block has deleted.
	prunedDecisionCount int

	// Reused buffers. None keeps its contents from one step to the next.
	record          record
	valueBuffer     []byte
	encodeBuffer    []byte
	indexKeys       []uint64
	views           []message.ReceiptView
	versions        []message.ReceiptVersion
	export          exportBuffers
	settlement      settlement
	planner         settlementPlanner
	plan            settlementPlan
	planMemory      planLists
	step            registryStep
	readySteps      []byte
	pending         pendingOrder
	exportedDigests []consumedDigest
	preimageEncoder preimageEncoder
	order           message.Request
}

// New declares the ledger's tables in store and returns the ledger.
func New(config Config, store *table.Store, verifier signing.Verifier) *Ledger {
	return &Ledger{preparer: preparer{config.ID, config.Genesis, verifier, config.RunParallel}, tables: declareTables(&config, store)}
}

// ExecuteBlock applies other ledgers' batches, then the requests, then the due timers. The caller has opened a
// transaction on the store. It returns the index key of every owner whose feed may have an event of the block.
func (l *Ledger) ExecuteBlock(block Block, output Output) (ownerKeys []uint64) {
	requests, batches := l.prepareBlock(&block)
	l.refreshCache()
	l.block, l.output, l.ownerKeys = block, output, nil
	l.workBytes = 0
	l.block.Unresponsive = block.Unresponsive.Union(l.retired)
	l.maybeRaiseRulesVersion(min(block.RulesVersion, rulesVersion3))
	l.advanceChannelClock(l.id, block.Time)
	l.maybeApplyOwnRetirement(requests)
	messageCount := l.applyBatches(batches)
	l.applyRequests(requests)
	isUpgrade := block.RulesVersion >= UpgradeRulesVersion
	if isUpgrade {
		l.beginUpgrade()
	}
	l.fireTimers(messageCount + len(requests))
	if isUpgrade {
		l.finishUpgrade()
	}
	l.requestDecisions.flushGroups()
	l.orderDecisions.flushGroups()
	l.flushChannels()
	l.flushPinChanges()
	l.block, l.output = Block{}, nil
	return l.ownerKeys
}

func (l *Ledger) applyRequests(requests []preparedRequest) {
	l.workBytes = 0
	for index := range requests {
		request := &requests[index]
		if l.isOverBudget() && isDeferrable(request) || l.checkRequest(request, l.block.Time) != nil {
			continue
		}
		l.handleRequest(request)
		l.drainLocalWork()
	}
}

func (l *Ledger) applyBatches(batches []preparedBatch) (messageCount int) {
	l.workBytes, l.blockConfirms = 0, collectBlockConfirms(batches)
	for _, batch := range batches {
		if l.retired.Contains(batch.Sender) {
			continue
		}
		if batch.SendTime > l.channelStates[batch.Sender].clock {
			l.releaseCopyPin(batch.Sender)
		}
		l.advanceChannelClock(batch.Sender, batch.SendTime)
		l.maybeAddFaultyBytes(batch.Batch)
		for index, received := range batch.messages {
			if received != nil {
				l.handleMessage(received, batch.SenderHeight)
			} else if encoded := batch.Encoded[index]; wire.PeekKind(encoded).IsStatement() {
				l.recordInvalidStatement(batch.Sender, len(encoded))
			}
			l.drainLocalWork()
		}
		messageCount += len(batch.messages)
	}
	l.applyPostponedConfirms()
	l.blockConfirms = nil
	return messageCount
}

func (l *Ledger) handleRequest(prepared *preparedRequest) {
	id, request := prepared.ID, prepared.body
	switch request.Kind {
	case message.RequestOrder:
		l.handleOrder(prepared)
	case message.RequestIssue:
		l.handleIssue(id, request)
	case message.RequestMigrateWarrants:
		l.handleMigrateWarrants(id, request.numbers)
	case message.RequestAcceptWarrantGaps:
		l.handleAcceptWarrantGaps(id, request.GapCount)
	case message.RequestRedeem:
		l.ownerKeys = indexkey.AppendRequestOwnerKeys(l.ownerKeys, &request.Request)
		l.handleRedeem(id, &request.Input)
	case message.RequestEndorse:
		l.handleEndorse(id, request.ReceiptIDs)
	case message.RequestRead:
		l.handleRead(id, request.ReceiptIDs)
	case message.RequestEvidence, message.RequestDeclareFaulty:
		l.handleAccusation(id, request)
	case message.RequestRelay, message.RequestAuthorityRelay:
		l.handleRelay(id, request)
	case message.RequestRetire:
		l.handleRetire(id, request.retirement)
	case message.RequestReclaim:
		l.handleReclaim(id, request.preimages)
	case message.RequestChallenge:
		l.handleChallenge(id, request.challenge)
	case message.RequestAnswer:
		l.handleAnswer(id, request.answeredGap, request.Deadline)
	case message.RequestContradiction:
		l.handleContradiction(id, request.contradiction)
	case message.RequestUpdateManifest:
		l.handleUpdateManifest(id, request)
	case message.RequestSetPolicy:
		l.handleSetPolicy(id, request.Policy)
	case message.RequestChangeReplicaKeys:
		l.handleChangeReplicaKeys(id, request)
	}
}

func (l *Ledger) handleMessage(received *preparedMessage, senderHeight uint64) {
	for index := range received.Steps {
		if received.Steps[index].Err != nil {
			l.recordInvalidStatement(received.Author, len(received.encoded))
		}
	}
	// The registry goes first, so that the other roles see this ledger's own confirmations.
	if l.isAncestorCopy(received) {
		l.pinAncestorCopy(received.Author)
	} else if received.issuers.Contains(l.id) {
		l.registerStatement(received)
	}
	switch received.Kind {
	case message.KindExport:
		l.handleDecodedExport(heldExport{received, senderHeight})
	case message.KindDecline:
		l.handleDecline(received)
	case message.KindSettle:
		l.handleSettle(received.Author, received.OrderID)
	case message.KindSettleNotice:
		l.handleSettleNotice(received.Author, &received.OrderID)
	case transition.KindConfirmExport:
		l.handleConfirmExport(&received.OrderID, inputGroup{received.Source, received.Author, uint16(received.InputCount)})
	case message.KindReturn:
		l.handleReturn(received)
	case message.KindConfirm:
		l.handleConfirm(received)
	case message.KindDispute:
		l.handleDispute(received)
	case message.KindProbe:
		l.handleProbe(received)
	case message.KindProbeReply:
		l.handleProbeReply(received)
	case message.KindAnnouncement:
		l.handleAnnouncement(received)
	case message.KindSealed:
		l.handleSealed(received)
	case message.KindStateQuery:
		l.handleStateQuery(received.Author)
	case message.KindStateReport:
		l.handleStateReport(received)
	case message.KindFault:
		l.handleFault(received)
	default:
	}
}

func (l *Ledger) handleSettleNotice(author label.LedgerID, orderID *receipt.OrderID) {
	l.applyPreparedSettle(author, orderID)
	l.handleSettle(author, *orderID)
}

// drainLocalWork applies the messages to this ledger and evaluates the orders
// that the last step made ready. Running them between steps keeps the handlers
// from being reentered.
func (l *Ledger) drainLocalWork() {
	for len(l.localMessages) > 0 || len(l.readyOrders) > 0 {
		for index := 0; index < len(l.localMessages); index++ {
			prepared := l.parseOwnMessage(l.id, l.localMessages[index])
			l.handleMessage(prepared, l.block.Height)
			prepared.release()
		}
		l.localMessages = l.localMessages[:0]
		for index := 0; index < len(l.readyOrders); index++ {
			l.evaluateWaitingOrder(l.readyOrders[index])
		}
		l.readyOrders = l.readyOrders[:0]
	}
}

// extendSlice lengthens values by one element. An element within the old capacity
// keeps its contents, so that its slices can be reused.
func extendSlice[T any](values []T) []T {
	if len(values) < cap(values) {
		return values[:len(values)+1]
	}
	var zero T
	return append(values, zero)
}

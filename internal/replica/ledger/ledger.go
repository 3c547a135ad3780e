// Package ledger is the deterministic state machine of one ledger: its source,
// destination and issuer roles, as docs/protocol.md describes them. All its
// replicated state is in a table.Store, and it performs no I/O.
//
// PrepareRequests and PrepareBatches decode, hash and verify without state and
// are safe for concurrent use. Every other method needs the caller's one thread.
package ledger

import (
	"hash/maphash"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Config identifies a ledger. Except for Keyring, it must be equal on all the
// ledger's replicas, at every start.
type Config struct {
	ID label.LedgerID
	// Genesis is the manifest that the ledger was created with.
	Genesis *proof.Manifest
	// Keyring verifies evidence and relay proofs in PrepareRequests. Execution never uses it.
	Keyring *proof.Keyring
	// VerifyAuditor verifies challenges, likewise.
	VerifyAuditor challenge.AuditorVerifier
	// TombstoneMemoryBytes and ParkedStepMemoryBytes limit the memory of those
	// tables; older records move to the disk. 0 selects the default.
	// The limits of waiting orders, decisions, early confirmations and timers
	// are multiples of ParkedStepMemoryBytes.
	TombstoneMemoryBytes  int
	ParkedStepMemoryBytes int
}

// BlockContext holds the inputs of a block besides its requests and batches.
type BlockContext struct {
	Height uint64
	Time   receipt.Timestamp
	// Unresponsive holds the ledgers that have stopped acknowledging their channels.
	Unresponsive label.Set
	// RulesVersion applies from this block on, if it is above the one in effect.
	RulesVersion uint8
}

// Ledger executes blocks and answers reads.
type Ledger struct {
	preparer
	tables
	cache

	block     BlockContext
	output    Output
	ownerKeys []uint64
	// localMessages holds the encoded messages to this ledger that are not yet applied.
	localMessages [][]byte
	// blockConfirms and postponedConfirms are empty outside applyBatches.
	blockConfirms     blockConfirms
	postponedConfirms []exportConfirmation
	// readyOrders holds the waiting orders to evaluate again.
	readyOrders []receipt.OrderID
	// pinChanges holds the block's changes to archivePins, sorted by height.
	pinChanges []pinChange
	// workBytes counts toward maxPhaseWorkBytes.
	workBytes int
	// budgetedRequestCount is the number of the block's requests that started within its budget.
	budgetedRequestCount int
	// stepCheckCount counts toward maxBlockStepChecks.
	stepCheckCount int
	// prunedDecisionCount counts the decisions of the groups that the block has deleted.
	prunedDecisionCount int
	secondSpends        secondSpendFilter
	// issuerQuotaBytes is the state of ListOversizedIssuers, in which 0 is unknown. It is not replicated.
	issuerQuotaBytes [label.MaxLedgers]int64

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
	outputPreparer  outputPreparer
	preimageEncoder preimageEncoder
	received        preparedMessage
	order           message.Request
}

// New declares the ledger's tables in store and returns the ledger.
func New(config Config, store *table.Store, verifier signing.Verifier) *Ledger {
	return &Ledger{
		preparer:      preparer{config.ID, config.Genesis, config.Keyring, config.VerifyAuditor, verifier},
		tables:        declareTables(&config, store),
		blockConfirms: blockConfirms{seed: maphash.MakeSeed()},
	}
}

// ExecuteBlock applies other ledgers' batches, then the requests, then the due timers.
// The caller has opened a transaction on the store. A request for which
// CheckRequest fails is dropped without an event, like one that ListExecutedRequests omits. The arguments are not
// modified, so they can be executed again after a rollback.
func (l *Ledger) ExecuteBlock(block BlockContext, requests []PreparedRequest, batches []PreparedBatch, output Output) {
	l.refreshCache()
	l.block, l.output, l.ownerKeys = block, output, l.ownerKeys[:0]
	l.workBytes = 0
	l.block.Unresponsive = block.Unresponsive.Union(l.retired)
	l.maybeRaiseRulesVersion(block.RulesVersion)
	l.advanceChannelClock(l.id, block.Time)
	l.maybeApplyOwnRetirement(requests)
	messageCount := l.applyBatches(batches)
	l.applyRequests(requests)
	l.fireTimers(messageCount + len(requests))
	l.requestDecisions.flushGroups()
	l.orderDecisions.flushGroups()
	l.flushChannels()
	l.flushPinChanges()
	l.output = nil
}

func (l *Ledger) applyRequests(requests []PreparedRequest) {
	l.workBytes, l.budgetedRequestCount = 0, 0
	for index := range requests {
		if index%prefetchWindow == 0 {
			l.prefetchRequests(requests[index:min(index+prefetchWindow, len(requests))])
		}
		request := &requests[index]
		if !l.isOverBudget() {
			l.budgetedRequestCount++
		} else if isDeferrable(*request) {
			continue
		}
		if l.CheckRequest(request, l.block.Time) == nil {
			l.handleRequest(request)
			l.drainLocalWork()
		}
	}
}

func (l *Ledger) applyBatches(batches []PreparedBatch) (messageCount int) {
	l.workBytes = 0
	l.blockConfirms.collectMessages(batches)
	var next messagePosition
	for batchIndex := range batches {
		batch := &batches[batchIndex]
		if l.retired.Contains(batch.Sender) {
			continue
		}
		if batch.SendTime > l.channelStates[batch.Sender].clock {
			l.releaseCopyPin(batch.Sender)
		}
		l.advanceChannelClock(batch.Sender, batch.SendTime)
		l.maybeAddFaultyBytes(batch)
		for index := range batch.Encoded {
			if messageCount%prefetchWindow == 0 {
				next = l.prefetchMessages(batches, next)
			}
			messageCount++
			switch summary := batch.getSummary(index); {
			case summary.isMalformed:
				if summary.kind.IsStatement() {
					l.recordInvalidStatement(batch.Sender, len(batch.Encoded[index]))
				}
			case summary.needsDecoding() || summary.isForIssuer && l.rulesVersion >= rulesVersion3: // A summary has no preimages.
				l.handleMessage(l.reloadMessage(batch, index), batch.SenderHeight)
			default:
				l.handleSummary(batch, index)
			}
			l.drainLocalWork()
		}
	}
	l.applyPostponedConfirms()
	l.blockConfirms.releasePayload()
	return messageCount
}

func (l *Ledger) reloadMessage(batch *PreparedBatch, index int) *preparedMessage {
	batch.reloadStatement(index, &l.received.Statement)
	l.assignRoles(&l.received, batch.Encoded[index])
	summary := batch.getSummary(index)
	l.received.outputs = batch.getOutputs(summary)
	if summary.hasPlan {
		l.received.plan = &batch.arena.exports[summary.exportIndex].plan
	}
	return &l.received
}

func (l *Ledger) handleRequest(prepared *PreparedRequest) {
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
	case message.KindConfirmExport:
		l.handleConfirmExport(&received.OrderID, inputGroup{issuer: received.Author})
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

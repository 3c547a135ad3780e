package legacy

import (
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// registryStep is the part of a statement's step that carries this issuer's backing.
//
// The registry stores no holders. A state digest covers its controller and a
// transit digest covers its order, and transition.Statement has checked that the
// author is that controller or that order's destination.
type registryStep struct {
	kind           message.Kind
	author, holder label.LedgerID
	orderID        receipt.OrderID
	consumed       []consumedDigest
	produced       []receipt.Digest
	// preimages is empty, or has a length-prefixed record of that table for each of produced.
	preimages []byte
	// receiptIDs are the IDs under which the holder gets a Confirm or Dispute.
	receiptIDs []receipt.ID
	// isAwaited means that the destination waits for the Confirm.
	isAwaited bool

	// The block that received the step, and its channel's clock at that time.
	height             uint64
	receivedAt, sentAt receipt.Timestamp
}

type consumedDigest struct {
	digest receipt.Digest
	state  message.ReceiptVersion
	// source is the author of the statement that produces digest.
	source label.LedgerID
}

// stepKey identifies a step: its statement's kind and its first transit digest.
type stepKey [1 + digestSize]byte

func (s *registryStep) makeKey() stepKey {
	if s.kind == message.KindExport {
		return makeStepKey(s.kind, &s.produced[0])
	}
	return makeStepKey(s.kind, &s.consumed[0].digest)
}

func makeStepKey(kind message.Kind, transit *receipt.Digest) stepKey {
	key := stepKey{byte(kind)}
	copy(key[1:], transit[:])
	return key
}

func (s *registryStep) producesTransit() bool {
	return s.kind == message.KindExport || s.kind == message.KindReturn
}

// selectStep fills l.step from one step of statement. It reports false if the
// step is invalid or carries none of this issuer's backing.
func (l *Ledger) selectStep(statement *preparedMessage, source *transition.Step) bool {
	step, header := &l.step, &statement.Order.Header
	step.consumed, step.produced, step.receiptIDs = step.consumed[:0], step.produced[:0], step.receiptIDs[:0]
	for index := range source.States {
		if state := &source.States[index]; state.Backing.Contains(l.id) {
			version := message.ReceiptVersion{ID: state.ID, Version: state.Version}
			step.consumed = append(step.consumed, consumedDigest{source.Consumed[index], version, state.Controller})
		}
	}
	if source.Err != nil || len(step.consumed) == 0 {
		return false
	}
	if statement.Kind == message.KindRestore && l.rulesVersion >= rulesWithProbes {
		step.consumed[0].source = header.Destination
	}
	for index := range source.Outputs {
		if source.Outputs[index].Backing.Contains(l.id) {
			step.produced, step.receiptIDs = append(step.produced, source.Produced[index]), append(step.receiptIDs, source.Outputs[index].ID)
		}
	}
	if statement.Kind == message.KindExport && source.Item.Type == receipt.Split && header.Mode == receipt.ModeFast {
		step.receiptIDs = step.receiptIDs[:0]
		for index := range source.Item.Outputs {
			if source.Item.Outputs[index].Backing.Contains(l.id) {
				position := receipt.Position{Item: source.Position.Item, Index: index}
				step.receiptIDs = append(step.receiptIDs, receipt.DeriveID(statement.OrderID, position))
			}
		}
	}
	step.kind, step.author, step.holder, step.orderID = statement.Kind, statement.Author, source.Holder, statement.OrderID
	l.setStepContext(header.Mode, statement.issuers.Len() > 1 || !statement.Order.IsComplete())
	return true
}

// setStepContext sets the fields of l.step that depend on this ledger's state.
func (l *Ledger) setStepContext(mode receipt.Mode, hasOtherIssuers bool) {
	step := &l.step
	step.isAwaited = step.kind == message.KindExport &&
		(l.needsConfirmation(mode, step.author, step.holder) || step.author == step.holder && l.mayAwaitLocalSale(step.holder, hasOtherIssuers))
	step.height, step.receivedAt, step.sentAt = l.block.Height, l.block.Time, l.channelStates[step.author].clock
}

// registerStatement applies or parks each step of a statement from its author's channel.
func (l *Ledger) registerStatement(statement *preparedMessage) {
	if statement.Author != l.id {
		l.indexStatement(statement)
	}
	if consumesTransit(statement.Kind) {
		l.discardPreparedSettle(&statement.OrderID)
	}
	isPrepared := l.maybePrepareStatement(statement)
	if isPrepared {
		l.storePreparedPreimages(statement)
		return
	}
	l.preimageEncoder.beginStatement()
	for index := range statement.Steps {
		if l.selectStepWithPreimages(statement, &statement.Steps[index]) {
			l.registerStep()
		}
	}
}

// registerStep applies or parks l.step.
func (l *Ledger) registerStep() {
	missing := l.applyStep(&l.step)
	if missing == nil {
		l.retryReadySteps()
	} else if key := l.step.makeKey(); !l.deleteRelayedStep(key) {
		l.parkStep(&l.step, missing)
	}
}

// handleRelay applies the proven steps that can apply, as their authors'. Only the
// authority relays a retired ledger's statements, and it relays no others.
func (l *Ledger) handleRelay(id receipt.OrderID, request *requestBody) {
	for _, statement := range request.relayed {
		if l.retired.Contains(statement.Author) != (request.Kind == message.RequestAuthorityRelay) {
			continue
		}
		switch {
		case !consumesTransit(statement.Kind):
		case l.retired.Contains(statement.Author):
			l.discardPreparedSettle(&statement.OrderID)
		default:
			l.expandPreparedSettle(&statement.OrderID)
		}
		l.preimageEncoder.beginStatement()
		for index := range statement.Steps {
			if l.selectStepWithPreimages(statement, &statement.Steps[index]) && l.applyStep(&l.step) == nil {
				l.recordRelayedStep(l.step.makeKey(), statement.Author)
				l.retryReadySteps()
			}
		}
		if statement.issuers.Contains(l.id) {
			l.indexStatement(statement)
		}
	}
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

// recordRelayedStep keeps the author's own copy of the step from parking. A retired author's copy never arrives.
func (l *Ledger) recordRelayedStep(key stepKey, author label.LedgerID) {
	if l.rulesVersion < rulesVersion2 {
		l.relayedSteps.Put(key[:], nil)
	} else if !l.retired.Contains(author) {
		l.relayedStepAuthors.Put(key[:], []byte{byte(author)})
	}
}

func (l *Ledger) deleteRelayedStep(key stepKey) (wasRelayed bool) {
	return l.relayedStepAuthors.Delete(key[:]) || l.relayedSteps.Delete(key[:])
}

// hashOwnOutputs sets s.ownDigests.
func (l *Ledger) hashOwnOutputs(s *settlement) {
	s.ownDigests = s.ownDigests[:0]
	for index := range s.records {
		if output := &s.records[index]; output.state.Backing.Contains(l.id) {
			digest := preimage.HashEncodedState(output.encodedState)
			s.ownDigests = append(s.ownDigests, digest)
		}
	}
}

// registerOwnSettlement applies this ledger's own Settle. Its steps cannot
// park, because the destination waited for their transit digests.
func (l *Ledger) registerOwnSettlement(s *settlement) {
	for index := range s.transits {
		if transit := &s.transits[index]; transit.issuers.Contains(l.id) {
			l.unregisterDigest(transit.digest[:])
		}
	}
	l.registerDigests(s.ownDigests)
	l.retryReadySteps()
}

// applyStep replaces the step's consumed digests by its produced ones. If one
// of them is not in the registry, it changes nothing and returns that one.
func (l *Ledger) applyStep(step *registryStep) (missing *consumedDigest) {
	missing = l.consumeDigests(step.consumed)
	if missing != nil {
		return missing
	}
	l.registerDigests(step.produced)
	l.storeStepPreimages(step)
	if step.kind == message.KindExport && step.holder == l.id {
		l.countConfirmations(step.orderID, 1)
	} else if step.producesTransit() {
		l.notifyHolder(step, message.KindConfirm, step.produced[0], step.isAwaited)
	}
	return nil
}

// consumeDigests deletes all of consumed from the registry, or none if it returns one that is absent.
func (l *Ledger) consumeDigests(consumed []consumedDigest) (missing *consumedDigest) {
	missing = l.findMissingDigest(consumed[1:])
	if missing != nil {
		return missing
	}
	for index := range consumed {
		wasRegistered := l.registry.Delete(consumed[index].digest[:])
		if !wasRegistered {
			return &consumed[0] // the others were found above
		}
		l.preimages.Delete(consumed[index].digest[:])
	}
	return nil
}

func (l *Ledger) findMissingDigest(consumed []consumedDigest) *consumedDigest {
	for index := range consumed {
		if !hasKey(l.registry, consumed[index].digest[:]) {
			return &consumed[index]
		}
	}
	return nil
}

// registerDigests adds unconsumed digests and queues the steps that are parked on them.
func (l *Ledger) registerDigests(digests []receipt.Digest) {
	for index := range digests {
		l.registerDigest(&digests[index])
	}
}

func (l *Ledger) registerDigest(digest *receipt.Digest) {
	l.registry.Put(digest[:], nil)
	l.readySteps = l.stepWaiters.takeValues(l.readySteps, *digest)
}

func (l *Ledger) unregisterDigest(digest []byte) (wasRegistered bool) {
	wasRegistered = l.registry.Delete(digest)
	if wasRegistered {
		l.preimages.Delete(digest)
	}
	return wasRegistered
}

func (l *Ledger) notifyHolder(step *registryStep, kind message.Kind, transit receipt.Digest, urgent bool) {
	notice := &message.Message{Kind: kind, OrderID: step.orderID, Transit: transit}
	for _, notice.ReceiptID = range step.receiptIDs {
		l.sendMessage(step.holder, notice, urgent)
	}
}

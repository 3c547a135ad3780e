package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/message"
)

func selectRequestRoute(request *PreparedRequest) route {
	switch request.body.Kind {
	case message.RequestOrder:
		return selectPartition(&request.ID)
	case message.RequestRead, message.RequestIssue, message.RequestRedeem:
		return routeSerial
	default:
		return routeBarrier
	}
}

// applyOrDeferRequest takes the block's request at index.
func (l *Ledger) applyOrDeferRequest(request *PreparedRequest, index int32) {
	if l.context.IsOverBudget() && isDeferrable(request) {
		l.deferredRequests = append(l.deferredRequests, index)
	} else {
		l.applyRequest(request)
	}
}

// isDeferrable is true for the requests whose events can far exceed their size, and for those that may depend on an earlier one of them.
func isDeferrable(request *PreparedRequest) bool {
	switch request.body.Kind {
	case message.RequestOrder, message.RequestRead, message.RequestEndorse, message.RequestRedeem, message.RequestReclaim:
		return true
	default:
		return false
	}
}

// ListExecutedRequests returns requests, which are those of the last executed block, without the ones that it left for a later block.
func (l *Ledger) ListExecutedRequests(requests []PreparedRequest) []PreparedRequest {
	if len(l.deferredRequests) == 0 {
		return requests
	}
	var executed []PreparedRequest
	for index := range requests {
		if _, isDeferred := slices.BinarySearch(l.deferredRequests, int32(index)); !isDeferred {
			executed = append(executed, requests[index])
		}
	}
	return executed
}

func (l *Ledger) applyRequest(request *PreparedRequest) {
	if l.CheckRequest(request, l.context.Block.Time) == nil {
		l.handleRequest(request)
		l.drainLocalWork()
	}
}

func (l *Ledger) handleRequest(prepared *PreparedRequest) {
	id, request := prepared.ID, prepared.body
	switch request.Kind {
	case message.RequestOrder:
		l.source.HandleOrder(&prepared.ID, prepared.Encoded, prepared.selector)
	case message.RequestEndorse:
		l.source.HandleEndorse(id, request.ReceiptIDs)
	case message.RequestRead:
		l.source.HandleRead(id, request.ReceiptIDs)
	case message.RequestCancel:
		l.destination.HandleCancel(id, &request.cancelledID)
	case message.RequestSuspendOwner:
		l.context.SuspendOwner(&request.Owner, request.Deadline)
		l.context.AcknowledgeRequest(id)
	case message.RequestIssue:
		l.issuer.HandleIssue(id, request.issuance)
	case message.RequestMigrateWarrants:
		l.issuer.HandleMigrateWarrants(id, request.numbers)
	case message.RequestAcceptWarrantGaps:
		l.issuer.HandleAcceptWarrantGaps(id, request.GapCount)
	case message.RequestRedeem:
		l.context.OwnerKeys = indexkey.AppendRequestOwnerKeys(l.context.OwnerKeys, &request.Request)
		l.issuer.HandleRedeem(id, &request.Request)
	case message.RequestRelay:
		for index := range request.relayed {
			request.relayed[index].loadMessage(0, &l.received)
			l.issuer.HandleRelayedStatement(&l.received)
		}
		l.context.AcknowledgeRequest(id)
	case message.RequestReclaim:
		l.issuer.HandleReclaim(id, request.strandedIDs, &request.OperatorSignature)
	case message.RequestEvidence, message.RequestDeclareFaulty:
		l.faults.HandleAccusation(id, request.accused, &request.Request)
	case message.RequestChallenge:
		l.faults.HandleChallenge(id, request.challenge)
	case message.RequestAnswer:
		l.faults.HandleAnswer(id, request.answeredGap, request.Deadline)
	case message.RequestContradiction:
		l.faults.HandleContradiction(id, request.contradiction)
	case message.RequestRetire:
		l.maybeSealLedger(request.retirement)
		l.context.AcknowledgeRequest(id)
	case message.RequestUpdateManifest:
		l.handleUpdateManifest(id, request)
	case message.RequestSetPolicy:
		l.handleSetPolicy(id, request.Policy)
	case message.RequestChangeReplicaKeys:
		l.handleChangeReplicaKeys(id, request)
	default:
	}
}

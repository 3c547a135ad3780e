package resolver

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxOpenRequests and maxFetchedStatements bound the lists of exchange. The oldest entry is dropped.
	maxOpenRequests      = 4 * burstStepCount
	maxFetchedStatements = 2 * burstStepCount
	// maxServedRequests bounds the searches for other replicas, and maxServedPerReplica each one's share.
	maxServedRequests   = 64
	maxServedPerReplica = 2
)

// proofRequest asks for the statement of order that produced digest for receipt.
// A response is the request followed by that statement's proof.
type proofRequest struct {
	order   receipt.OrderID
	receipt receipt.ID
	digest  receipt.Digest
	// isUrgent selects a separate budget. It is one more byte, which a response lacks.
	isUrgent bool
}

func (p *proofRequest) encode() []byte {
	encoded := slices.Concat(p.order[:], p.receipt[:], p.digest[:])
	if p.isUrgent {
		return codec.AppendBool(encoded, true)
	}
	return encoded
}

// parseMessage returns a nil response for a request.
func parseMessage(encoded []byte) (request proofRequest, response *proof.StatementProof, err error) {
	reader := codec.NewReader(encoded)
	reader.ReadInto(request.order[:])
	reader.ReadInto(request.receipt[:])
	reader.ReadInto(request.digest[:])
	if reader.Len() == 1 {
		request.isUrgent = reader.ReadBool()
	} else if reader.Len() > 0 {
		response = new(proof.StatementProof)
		reader.Advance(response.DecodeAt(reader.Position()))
	}
	return request, response, reader.Finish()
}

type openRequest struct {
	to proof.ReplicaID
	examination
}

// exchange is the state of the requests between resolvers.
type exchange struct {
	openRequests []openRequest
	// fetched lets two withheld statements meet before a Relay has put either in the archive.
	fetched []proof.StatementProof
	served  []proof.ReplicaID
}

func appendBounded[T any](values []T, value T, limit int) []T {
	if len(values) == limit {
		values = slices.Delete(values, 0, 1)
	}
	return append(values, value)
}

// requestProducer asks another of the author's replicas at each attempt.
func (r *Resolver) requestProducer(current examination) {
	step := &current.step
	to := proof.ReplicaID{Ledger: step.Author, Index: uint8((int(r.id.Index) + current.attempt) % proof.ReplicaCount)}
	if to != r.id {
		r.openRequests = appendBounded(r.openRequests, openRequest{to, current}, maxOpenRequests)
		r.host.SendToResolver(to, (&proofRequest{step.OrderID, step.Input.ID, step.Missing, current.isUrgent}).encode())
	}
}

// HandleMessage applies a message from another replica's Resolver, and keeps
// encoded. An error only explains why the message was dropped.
func (r *Resolver) HandleMessage(from proof.ReplicaID, encoded []byte) error {
	request, response, err := parseMessage(encoded)
	if err != nil {
		return err
	}
	if response == nil {
		r.serveRequest(from, &request)
		return nil
	}
	index := slices.IndexFunc(r.openRequests, func(open openRequest) bool { return open.to == from && open.step.Missing == request.digest })
	if index < 0 {
		return fmt.Errorf("no open request to replica %s has digest %s", from, request.digest)
	}
	open := r.openRequests[index]
	r.openRequests = slices.Delete(r.openRequests, index, index+1)
	return r.handleProducer(&open, response)
}

func (r *Resolver) serveRequest(from proof.ReplicaID, request *proofRequest) {
	replicaCount, key := 0, servedBudgetKey{from.Ledger, request.isUrgent}
	for _, other := range r.served {
		if other == from {
			replicaCount++
		}
	}
	if replicaCount == maxServedPerReplica || len(r.served) == maxServedRequests || !r.servedBudgets[key].IsAvailable(r.now) {
		return
	}
	r.served, request.isUrgent = append(r.served, from), false
	var producers []proof.StatementProof
	r.runSearch(func(archive Archive) { producers = archive.findProducer(request, from.Ledger) }, func(readBytes int) {
		r.servedBudgets[key] = r.chargeRead(r.servedBudgets[key], readBytes, servedBytesPerSecond)
		index := slices.Index(r.served, from)
		r.served = slices.Delete(r.served, index, index+1)
		if len(producers) > 0 {
			r.host.SendToResolver(from, producers[0].AppendTo(request.encode()))
		}
	})
}

// handleProducer relays a proven statement and looks for one that conflicts with it.
func (r *Resolver) handleProducer(open *openRequest, producer *proof.StatementProof) error {
	keyring := r.archive.Keyring
	statement, err := transition.ParseStatement(producer.Network(), producer.Author(), producer.Message)
	if err != nil {
		return err
	}
	if findProducingStep(statement, open.step.Missing) == nil {
		return fmt.Errorf("%w: the %s does not produce digest %s", proof.ErrInvalidProof, statement.Kind, open.step.Missing)
	}
	if err := producer.Verify(keyring); err != nil {
		return err
	}
	r.host.SubmitPayload(message.RequestRelay, (&proof.Relay{Statements: []proof.StatementProof{*producer}}).AppendTo(nil))
	if r.host.IsAccused(producer.Author()) {
		return nil
	}
	others := slices.Clone(r.fetched)
	r.fetched = appendBounded(r.fetched, *producer, maxFetchedStatements)
	r.searchForEvidence(open.examination, func(archive Archive) *proof.Evidence {
		if evidence := proof.FindEvidence(keyring, *producer); evidence != nil {
			return evidence
		}
		decision, _ := challenge.ExtractDecision(statement, getSubject(statement.Kind, &open.step))
		others = append(others, archive.findClassDecisions(decision.Class, computeBlockLimit(open.attempt))...)
		return proof.FindConflict(keyring, producer, others)
	})
	return nil
}

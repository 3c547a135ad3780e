package auditor

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// replicaResponse is one replica's result of a query.
type replicaResponse struct {
	ledger label.LedgerID
	body   []byte
	err    error
}

// queryReplicas asks every replica of ledgers. The channel's capacity is the number of responses.
func (a *auditor) queryReplicas(ctx context.Context, ledgers label.Set, kind string, body []byte) <-chan replicaResponse {
	responses := make(chan replicaResponse, ledgers.Len()*proof.ReplicaCount)
	for ledger := range ledgers.All() {
		for index := range uint8(proof.ReplicaCount) {
			go func() {
				result, err := a.client.QueryReplica(ctx, proof.ReplicaID{Ledger: ledger, Index: index}, kind, body)
				responses <- replicaResponse{ledger, result, err}
			}()
		}
	}
	return responses
}

// collectStatements sends every replica a query whose answer is a Relay, and visits each distinct valid
// statement until visit returns false. It reports whether that happened or an honest replica of each ledger answered.
func (a *auditor) collectStatements(ctx context.Context, timeout time.Duration, kind string, parameters any, visit func(proof.StatementProof) bool) (isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, _ := json.Marshal(parameters) // A Subject and an ID always marshal.
	type statementKey struct {
		author  label.LedgerID
		message string
	}
	isVisited := map[statementKey]bool{}
	ledgers, answerCounts := a.client.Keyring().RemainingLedgers(), map[label.LedgerID]int{}
	responses := a.queryReplicas(ctx, ledgers, kind, body)
	for range cap(responses) {
		response := <-responses
		relay, err := proof.ParseRelay(response.body) // The empty body of an error does not parse.
		if err != nil {
			continue
		}
		answerCounts[response.ledger]++
		for _, statement := range relay.Statements {
			key := statementKey{statement.Author(), string(statement.Message)}
			if isVisited[key] || statement.Verify(a.client.Keyring()) != nil {
				continue
			}
			isVisited[key] = true
			if !visit(statement) {
				return true
			}
		}
	}
	return !slices.ContainsFunc(ledgers.Members(), func(ledger label.LedgerID) bool { return answerCounts[ledger] <= proof.MaxFaultyReplicas })
}

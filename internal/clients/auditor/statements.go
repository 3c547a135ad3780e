package auditor

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// archiveClient is the access to the ledgers that investigations need.
type archiveClient interface {
	Keyring() *proof.Keyring
	Identity() (certificate []byte, signer signing.Signer)
	QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error)
	QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error)
	Read(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error)
	ReadCertified(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) (proof.EventProof, error)
	Submit(ctx context.Context, request *client.Request) (client.Outcome, error)
}

func encodeParameters(parameters any) []byte {
	body, _ := json.Marshal(parameters) // The parameters of every query marshal.
	return body
}

// replicaResult is one replica's result of a call.
type replicaResult[T any] struct {
	replica proof.ReplicaID
	value   T
	err     error
}

// callReplicas runs call for every replica of ledgers. The channel's capacity is the number of results.
func callReplicas[T any](ledgers label.Set, call func(proof.ReplicaID) (T, error)) <-chan replicaResult[T] {
	results := make(chan replicaResult[T], ledgers.Len()*proof.ReplicaCount)
	for ledger := range ledgers.All() {
		for index := range uint8(proof.ReplicaCount) {
			go func() {
				replica := proof.ReplicaID{Ledger: ledger, Index: index}
				value, err := call(replica)
				results <- replicaResult[T]{replica, value, err}
			}()
		}
	}
	return results
}

// queryStatements sends a query whose answer is a Relay. It verifies nothing.
func (a *auditor) queryStatements(ctx context.Context, replica proof.ReplicaID, kind string, parameters any) ([]proof.StatementProof, error) {
	body, err := a.archives.QueryReplica(ctx, replica, kind, encodeParameters(parameters))
	if err != nil {
		return nil, err
	}
	relay, err := proof.ParseRelay(body)
	if err != nil {
		return nil, err
	}
	return relay.Statements, nil
}

// verifiedStatement is a statement with the key changes under which it verifies, or nil for those of the keyring.
type verifiedStatement struct {
	proof.StatementProof
	epochChain []byte
}

// statementVerifier verifies the statements that one replica has listed. It is not safe for concurrent use.
type statementVerifier struct {
	*auditor
	replica     proof.ReplicaID
	epochChains map[label.LedgerID][]byte
}

func (a *auditor) newStatementVerifier(replica proof.ReplicaID) *statementVerifier {
	return &statementVerifier{a, replica, map[label.LedgerID][]byte{}}
}

// verifyStatement also tries the key changes that the replica knows. The author
// may be retired, or may have told the auditor of none or of different ones.
func (v *statementVerifier) verifyStatement(ctx context.Context, statement proof.StatementProof) (verifiedStatement, error) {
	keyring, author := v.archives.Keyring(), statement.Author()
	if statement.Verify(keyring) == nil {
		return verifiedStatement{statement, nil}, nil
	}
	var queryErr error
	if v.epochChains[author] == nil {
		v.epochChains[author], queryErr = v.archives.QueryReplica(ctx, v.replica, auditquery.QueryEpochChain, encodeParameters(author))
	}
	err := errors.Join(statement.VerifyInclusion(), keyring.VerifyCertificateWithEpochs(&statement.Certified, v.epochChains[author]))
	if err != nil {
		return verifiedStatement{}, errors.Join(err, queryErr)
	}
	return verifiedStatement{statement, v.epochChains[author]}, nil
}

// verifyStatements returns those of statements that verify, and an error if any does not. It omits the
// replica's own ledger's, which that ledger could invent without sending them.
func (v *statementVerifier) verifyStatements(ctx context.Context, statements []proof.StatementProof) (verified []verifiedStatement, err error) {
	skippedAuthors := label.NewSet(v.replica.Ledger)
	for _, statement := range statements {
		if skippedAuthors.Contains(statement.Author()) {
			continue
		}
		result, verifyErr := v.verifyStatement(ctx, statement)
		if verifyErr != nil {
			err = verifyErr
			skippedAuthors.Add(statement.Author())
			continue
		}
		verified = append(verified, result)
	}
	if err != nil && ctx.Err() == nil {
		v.unverifiedCount.Inc()
		v.logger.Warn("a replica listed a statement that does not verify", "replica", v.replica, "error", err)
	}
	return verified, err
}

package reclaim

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"encoding/json"
	"errors"

	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrRevokedRelay reports a relay that a revoked key of the authority signed. It can be an earlier run's or a forgery.
var ErrRevokedRelay = errors.New("a revoked key of the authority has signed the relay")

// Statement is an encoded statement that the authority relays in the name of a retired ledger.
type Statement struct {
	Author  label.LedgerID
	Message []byte
}

// EncodeStatements returns the payload of an AuthorityRelay request. statements are in causal order.
func EncodeStatements(statements []Statement) []byte {
	buffer := codec.AppendCount(nil, len(statements))
	for _, statement := range statements {
		buffer = codec.AppendBytes(append(buffer, byte(statement.Author)), statement.Message)
	}
	return buffer
}

// ParseStatements decodes a result of EncodeStatements. The messages alias payload.
func ParseStatements(payload []byte) ([]Statement, error) {
	reader := codec.NewReader(payload)
	statements := make([]Statement, reader.ReadCount("relayed statement", proof.MaxRelayStatements))
	for index := range statements {
		statements[index] = Statement{label.LedgerID(reader.ReadUint8()), reader.ReadBytes()}
	}
	return statements, reader.Finish()
}

// ListRelayedStatements returns the statements of a committed Relay or AuthorityRelay request, and nothing for another.
func ListRelayedStatements(encodedRequest []byte) (statements []Statement) {
	if !hasKind(encodedRequest, message.RequestRelay) && !hasKind(encodedRequest, message.RequestAuthorityRelay) {
		return nil
	}
	request, _ := message.ParseRequest(encodedRequest) // A committed request decodes.
	if request.Kind == message.RequestAuthorityRelay {
		statements, _ = ParseStatements(request.Payload)
		return statements
	}
	relay, _ := proof.ParseRelay(request.Payload)
	return StripProofs(relay.Statements)
}

// StripProofs returns the statements that proofs prove.
func StripProofs(proofs []proof.StatementProof) []Statement {
	statements := make([]Statement, len(proofs))
	for index := range proofs {
		statements[index] = Statement{proofs[index].Author(), proofs[index].Message}
	}
	return statements
}

func hasKind(encodedRequest []byte, kind message.RequestKind) bool {
	return len(encodedRequest) > 0 && message.RequestKind(encodedRequest[0]) == kind
}

// ComputeHash identifies s in a ProofQuery.
func (s Statement) ComputeHash() receipt.Digest {
	return sha256.Sum256(append([]byte{byte(s.Author)}, s.Message...))
}

// Proof shows that an archive has not invented a Statement. It has one of StatementProof and Request.
type Proof struct {
	StatementProof []byte `json:"statement_proof,omitempty"`
	// EpochChain has the key changes of the author, which can no longer be asked for them.
	EpochChain []byte `json:"epoch_chain,omitempty"`
	// Request is an AuthorityRelay request that has the statement.
	Request []byte `json:"request,omitempty"`
}

func (r *Record) computeHash() receipt.Digest { return Statement{r.Author, r.Message}.ComputeHash() }

// EncodeProofQuery returns the body of the QueryProof for the message of r.
func (r *Record) EncodeProofQuery() []byte {
	body, _ := json.Marshal(ProofQuery{Height: r.Height, Author: r.Author, Hash: r.computeHash()}) // No field can fail.
	return body
}

// VerifyProof checks that an answer to QueryProof shows that the author has certified the
// message of r, or that the authority has relayed it. Its errors match proof.ErrInvalidProof.
func (r *Record) VerifyProof(keyring *proof.Keyring, answer []byte) error {
	var supplied Proof
	var proven []Statement
	err := boundedjson.Unmarshal(answer, &supplied)
	if err == nil {
		proven, err = supplied.listProvenStatements(keyring)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", proof.ErrInvalidProof, err)
	}
	hash := r.computeHash()
	if !slices.ContainsFunc(proven, func(other Statement) bool { return other.ComputeHash() == hash }) {
		return fmt.Errorf("%w: it does not cover message %v of ledger %d", proof.ErrInvalidProof, hash, r.Author)
	}
	return nil
}

func (p *Proof) listProvenStatements(keyring *proof.Keyring) ([]Statement, error) {
	if hasKind(p.Request, message.RequestAuthorityRelay) {
		request, err := message.ParseRequest(p.Request)
		if err != nil {
			return nil, err
		}
		switch requestID := proof.Hash(request.ComputeID(keyring.Network())); {
		case keyring.IsSignedByAuthority(requestID, request.OperatorSignature, nil):
			return ParseStatements(request.Payload)
		case keyring.IsSignedByAuthority(requestID, request.OperatorSignature, func(proof.RevokedAuthorityKey) bool { return true }):
			return nil, ErrRevokedRelay
		}
		return nil, errors.New("the authority has not signed the relay")
	}
	proven, err := proof.ParseStatementProof(p.StatementProof)
	if err != nil {
		return nil, err
	}
	err = keyring.AddEpochChain(p.EpochChain)
	if err != nil {
		return nil, err
	}
	return []Statement{{proven.Author(), proven.Message}}, proven.Verify(keyring)
}

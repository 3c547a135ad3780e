package reclaim

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Statement is an encoded statement and its author.
type Statement struct {
	Author  label.LedgerID
	Message []byte
}

// ParseStatements decodes the payload of an AuthorityRelay request. The messages alias payload.
func ParseStatements(payload []byte) ([]Statement, error) {
	reader := codec.NewReader(payload)
	statements := make([]Statement, reader.ReadCount("relayed statement", proof.MaxRelayStatements))
	for index := range statements {
		statements[index] = Statement{label.LedgerID(reader.ReadUint8()), reader.ReadBytes()}
	}
	return statements, reader.Finish()
}

// StripProofs returns the statements that proofs prove.
func StripProofs(proofs []proof.StatementProof) []Statement {
	statements := make([]Statement, len(proofs))
	for index := range proofs {
		statements[index] = Statement{proofs[index].Author(), proofs[index].Message}
	}
	return statements
}

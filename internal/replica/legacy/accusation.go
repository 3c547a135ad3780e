package legacy

import (
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/proof"
)

var errMalformedStatement = errors.New("a statement of the evidence is malformed")

// verifyAccusation takes a statement in a later format for malformed. Package proof
// accepts one, but has kept its verdict on every statement that these rules decode.
func (l *Ledger) verifyAccusation(accusation proof.Accusation) error {
	keyring := proof.NewKeyring(l.manifest, l.verifier)
	evidence, isEvidence := accusation.(*proof.Evidence)
	if !isEvidence || !slices.ContainsFunc(evidence.Statements, isMalformedStatement) {
		_, err := accusation.VerifyAndDescribe(keyring)
		return err
	}
	if evidence.Kind != proof.EvidenceInvalidStatement {
		return errMalformedStatement
	}
	statement := &evidence.Statements[0]
	return errors.Join(keyring.VerifyCertificateWithEpochs(&statement.Certified, evidence.EpochChains[0]), statement.VerifyInclusion())
}

func isMalformedStatement(proven proof.StatementProof) bool {
	_, err := transition.ParseStatement(proven.Network(), proven.Author(), proven.Message)
	return err != nil && wire.PeekKind(proven.Message).IsStatement()
}

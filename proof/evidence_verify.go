package proof

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Verify checks that e proves the accused ledger dishonest. It uses only the
// manifest and the verifier of keyring, never the epochs that it has learned.
func (e *Evidence) Verify(keyring *Keyring) error {
	_, err := e.Explain(keyring)
	return err
}

// Explain verifies e and says, for people, who signed which conflicting statements.
func (e *Evidence) Explain(keyring *Keyring) (string, error) {
	var contradiction string
	err := e.verifyProofs(keyring)
	if err == nil {
		contradiction, err = e.findContradiction(keyring.verifier)
	}
	if err != nil {
		return "", fmt.Errorf("%w: %s: %w", ErrInvalidEvidence, e.Kind, err)
	}
	manifest := keyring.Manifest()
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s.", manifest.DescribeLedger(e.Accused()), contradiction)
	for index, certified := range e.Certificates() {
		var signers []string
		for signer := range certified.Certificate.All {
			signers = append(signers, fmt.Sprint(signer))
		}
		header := &certified.Header
		fmt.Fprintf(&text, "\nIts replicas %s signed header %x at height %d, time %s",
			strings.Join(signers, ", "), header.Hash(), header.Height, header.Time)
		if index < len(e.Statements) {
			statement := &e.Statements[index]
			fmt.Fprintf(&text, ", which certifies the %s sent to %s", message.PeekKind(statement.Message), manifest.DescribeLedger(statement.Receiver))
		}
		text.WriteString(".")
	}
	return text.String(), nil
}

// VerifyCertificateWithEpochs checks certified under the keys that epochChain
// derives from the manifest, whatever epochs k has learned.
func (k *Keyring) VerifyCertificateWithEpochs(certified *CertifiedHeader, epochChain []byte) error {
	keyring := NewKeyring(k.Manifest(), k.verifier)
	if err := keyring.addEpochChain(epochChain, certified.Header.Epoch); err != nil {
		return err
	}
	return keyring.VerifyCertificate(certified)
}

// verifyProofs checks that the accused ledger certified every part of e.
func (e *Evidence) verifyProofs(keyring *Keyring) error {
	if !e.Kind.isValid() || len(e.Statements) != evidenceSchemas[e.Kind].statementCount {
		return fmt.Errorf("statement count is %d", len(e.Statements))
	}
	for index, certified := range e.Certificates() {
		if certified.Header.Ledger != e.Accused() {
			return fmt.Errorf("the certificates are of ledgers %d and %d, expected one ledger", e.Accused(), certified.Header.Ledger)
		}
		if err := keyring.VerifyCertificateWithEpochs(certified, e.EpochChains[index]); err != nil {
			return err
		}
	}
	for index := range e.Statements {
		if err := e.Statements[index].VerifyInclusion(); err != nil {
			return err
		}
	}
	return nil
}

// findContradiction returns what the accused ledger did, as a predicate.
func (e *Evidence) findContradiction(verifier signature.Verifier) (string, error) {
	switch e.Kind {
	case EvidenceFork:
		return e.Fork.findDivergence()
	case EvidenceInvalidStatement:
		return findDefect(&e.Statements[0], verifier)
	default:
	}
	first, firstErr := e.Statements[0].ParseStatement()
	second, secondErr := e.Statements[1].ParseStatement()
	if err := errors.Join(firstErr, secondErr); err != nil {
		return "", err
	}
	if e.Kind == EvidenceDoubleExport {
		return findDoubleExport(first, second)
	}
	return findSettleAndReturn(first, second)
}

func (f *Fork) findDivergence() (string, error) {
	low, high := &f.Low.Header, &f.High.Header
	if err := f.Links.Verify(high); err != nil {
		return "", err
	}
	baseHeight := f.Links.BaseHeight(high)
	if low.Height < baseHeight || low.Height > high.Height {
		return "", fmt.Errorf("the first header has height %d, but the second chain covers heights %d to %d", low.Height, baseHeight, high.Height)
	}
	if hashes := append(f.Links.AppendHashes(nil, high), high.Hash()); hashes[low.Height-baseHeight] == low.Hash() {
		return "", fmt.Errorf("both chains have the same header at height %d", low.Height)
	}
	return fmt.Sprintf("certified two chains with different blocks at height %d", low.Height), nil
}

func findDoubleExport(first, second *message.Statement) (string, error) {
	if first.Kind != message.KindExport || second.Kind != message.KindExport {
		return "", fmt.Errorf("the statements are %s and %s, expected two Exports", first.Kind, second.Kind)
	}
	if first.OrderID == second.OrderID {
		return "", fmt.Errorf("both Exports belong to order %s", first.OrderID)
	}
	versions := make(map[receipt.ID]uint64, len(first.States))
	for index := range first.States {
		versions[first.States[index].ID] = first.States[index].Version
	}
	for index := range second.States {
		state := &second.States[index]
		if version, found := versions[state.ID]; found && version == state.Version {
			return fmt.Sprintf("exported version %d of receipt %s twice, in orders %s and %s", version, state.ID, first.OrderID, second.OrderID), nil
		}
	}
	return "", errors.New("the Exports have no receipt version in common")
}

func findSettleAndReturn(first, second *message.Statement) (string, error) {
	if (first.Kind != message.KindSettle && first.Kind != message.KindSettleNotice) || second.Kind != message.KindReturn {
		return "", fmt.Errorf("the statements are %s and %s, expected Settle and Return", first.Kind, second.Kind)
	}
	if first.OrderID != second.OrderID {
		return "", fmt.Errorf("the statements belong to orders %s and %s, expected one order", first.OrderID, second.OrderID)
	}
	return fmt.Sprintf("both settled and returned order %s", first.OrderID), nil
}

func findDefect(proven *StatementProof, verifier signature.Verifier) (string, error) {
	kind := message.PeekKind(proven.Message)
	if !kind.IsStatement() {
		return "", fmt.Errorf("the message is %s, expected a statement", kind)
	}
	statement, defect := proven.ParseStatement()
	if defect == nil {
		defect = CheckSteps(statement, verifier)
	}
	if defect == nil {
		return "", fmt.Errorf("the %s of order %s is valid", kind, statement.OrderID)
	}
	return "certified an " + defect.Error(), nil
}

// CheckSteps returns why a step of statement is invalid in itself, or nil if
// none is. It verifies the owner signatures of an Export.
func CheckSteps(statement *message.Statement, verifier signature.Verifier) error {
	items, err := AppendOwnerSignatures(nil, statement)
	if err == nil && !signature.VerifyAll(verifier, items) {
		return fmt.Errorf("%w: Export of order %s has an owner signature that does not verify", message.ErrInvalidStatement, statement.OrderID)
	}
	return err
}

// AppendOwnerSignatures is CheckSteps for a caller that verifies signatures in
// batches: it appends those that statement needs instead of verifying them.
func AppendOwnerSignatures(items []signature.Item, statement *message.Statement) ([]signature.Item, error) {
	previous := -1
	for index := range statement.Steps {
		step := &statement.Steps[index]
		if step.Err != nil {
			return items, step.Err
		}
		if statement.Kind == message.KindExport && step.SignatureIndex != previous {
			previous = step.SignatureIndex
			items = append(items, signature.Item{
				PublicKey: step.States[0].Owner, Digest: statement.OrderID, Signature: statement.Signatures[previous].Signature,
			})
		}
	}
	return items, nil
}

// FindEvidence returns the evidence that one or two proven statements amount
// to, in either order, or nil if they are none. It attaches keyring's epochs.
func FindEvidence(keyring *Keyring, statements ...StatementProof) *Evidence {
	evidence := &Evidence{Kind: EvidenceInvalidStatement, Statements: statements}
	if len(statements) == 2 {
		switch message.PeekKind(statements[0].Message) {
		case message.KindExport:
			evidence.Kind = EvidenceDoubleExport
		case message.KindReturn:
			evidence.Kind, evidence.Statements = EvidenceSettleAndReturn, []StatementProof{statements[1], statements[0]}
		default:
			evidence.Kind = EvidenceSettleAndReturn
		}
	}
	if evidence.AttachEpochs(keyring); evidence.Verify(keyring) != nil {
		return nil
	}
	return evidence
}

package proof

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Verify checks that e proves the accused ledger dishonest. It uses only the
// manifest and the verifier of keyring, never the epochs that it has learned.
func (e *Evidence) Verify(keyring *Keyring) error {
	_, err := e.VerifyAndDescribe(keyring)
	return err
}

// VerifyAndDescribe verifies e and says, for people, who signed which conflicting statements.
func (e *Evidence) VerifyAndDescribe(keyring *Keyring) (string, error) {
	var contradiction string
	err := e.verifyProofs(keyring)
	if err == nil {
		contradiction, err = e.findContradiction(keyring)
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
			fmt.Fprintf(&text, ", which certifies the %s sent to %s", wire.PeekKind(statement.Message), manifest.DescribeLedger(statement.Receiver))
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
func (e *Evidence) findContradiction(keyring *Keyring) (string, error) {
	switch e.Kind {
	case EvidenceFork:
		return e.Fork.findDivergence()
	case EvidenceInvalidStatement:
		return findDefect(&e.Statements[0], keyring)
	default:
	}
	first, firstErr := e.Statements[0].parseStatement()
	second, secondErr := e.Statements[1].parseStatement()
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

func findDoubleExport(first, second *transition.Statement) (string, error) {
	if first.Kind != message.KindExport || second.Kind != message.KindExport {
		return "", fmt.Errorf("the statements are %s and %s, expected two Exports", first.Kind, second.Kind)
	}
	if first.OrderID == second.OrderID {
		return "", fmt.Errorf("both Exports belong to order %s", first.OrderID)
	}
	// An equal ID and version is not enough, because an honest ledger can export one version of a
	// real receipt and of a forgery under its ID. The variants must be equal too.
	exported := make(map[receipt.ID]*receipt.State, len(first.States))
	for index := range first.States {
		exported[first.States[index].ID] = &first.States[index]
	}
	for index := range second.States {
		state := &second.States[index]
		if other := exported[state.ID]; other != nil && other.Version == state.Version && other.ComputeVariant(first.Author) == state.ComputeVariant(first.Author) {
			return fmt.Sprintf("exported version %d of receipt %s twice, in orders %s and %s", state.Version, state.ID, first.OrderID, second.OrderID), nil
		}
	}
	return "", errors.New("the Exports have no receipt version in common")
}

func findSettleAndReturn(first, second *transition.Statement) (string, error) {
	if (first.Kind != message.KindSettle && first.Kind != message.KindSettleNotice) || second.Kind != message.KindReturn {
		return "", fmt.Errorf("the statements are %s and %s, expected Settle and Return", first.Kind, second.Kind)
	}
	if first.OrderID != second.OrderID {
		return "", fmt.Errorf("the statements belong to orders %s and %s, expected one order", first.OrderID, second.OrderID)
	}
	return fmt.Sprintf("both settled and returned order %s", first.OrderID), nil
}

func findDefect(proven *StatementProof, keyring *Keyring) (string, error) {
	if defect := CheckStatement(keyring, proven.Author(), proven.Message); defect != nil {
		return fmt.Sprintf("certified an %v", defect), nil
	}
	kind := wire.PeekKind(proven.Message)
	if !kind.IsStatement() {
		return "", fmt.Errorf("the message is %s, expected a statement", kind)
	}
	return "", fmt.Errorf("the %s is valid", kind)
}

// CheckStatement returns why an encoded statement is invalid in itself. It
// returns nil for a valid statement and for any other message.
func CheckStatement(keyring *Keyring, author label.LedgerID, encoded []byte) error {
	if !wire.PeekKind(encoded).IsStatement() {
		return nil
	}
	statement, err := transition.ParseStatement(keyring.Network(), author, encoded)
	if err != nil {
		return err
	}
	// Only the signatures that the steps use are checked. An honest source verifies no others, so
	// an invalid one among those is no evidence against it.
	var items []signing.Item
	isListed := make([]bool, len(statement.Signatures))
	for _, step := range statement.Steps {
		if step.Err != nil {
			return step.Err
		}
		if statement.Kind != message.KindExport {
			continue
		}
		for _, index := range statement.AppendSignatureIndexes(nil, &step) {
			if signed := &statement.Signatures[index]; !isListed[index] {
				isListed[index] = true
				items = signed.AppendBoundItems(items, &statement.OrderID)
			}
		}
	}
	if !signature.VerifyAll(keyring.verifier, items) {
		return fmt.Errorf("%w: Export of order %s has an owner signature that does not verify", transition.ErrInvalidStatement, statement.OrderID)
	}
	return nil
}

// FindEvidence returns the evidence that one or two proven statements amount
// to, in either order, or nil if they are none. It attaches keyring's epochs.
func FindEvidence(keyring *Keyring, statements ...StatementProof) *Evidence {
	return FindEvidenceWithEpochs(keyring, [2][]byte{}, statements...)
}

// FindEvidenceWithEpochs is FindEvidence, but attaches epochChains[i], unless it is empty, to statements[i].
func FindEvidenceWithEpochs(keyring *Keyring, epochChains [2][]byte, statements ...StatementProof) *Evidence {
	evidence := &Evidence{Kind: EvidenceInvalidStatement, Statements: statements}
	if len(statements) == 2 {
		switch wire.PeekKind(statements[0].Message) {
		case message.KindExport:
			evidence.Kind = EvidenceDoubleExport
		case message.KindReturn:
			evidence.Kind, evidence.Statements = EvidenceSettleAndReturn, []StatementProof{statements[1], statements[0]}
			epochChains[0], epochChains[1] = epochChains[1], epochChains[0]
		default:
			evidence.Kind = EvidenceSettleAndReturn
		}
	}
	if _, err := evidence.findContradiction(keyring); err != nil {
		return nil
	}
	evidence.AttachEpochs(keyring)
	for index, chain := range epochChains {
		if len(chain) > 0 {
			evidence.EpochChains[index] = chain
		}
	}
	if evidence.verifyProofs(keyring) != nil {
		return nil
	}
	return evidence
}

package challenge_test

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	keyring = prooftest.NewKeyring(3)
	issued  = prooftest.NewState(0, 1)
	// The receipt goes from ledger 0 to 1, comes back, changes its owner, and goes to 2.
	departure = prooftest.NewTransfer(issued, 1)
	arrival   = prooftest.NewTransfer(departure.Settled, 0)
	local     = prooftest.NewTransfer(arrival.Settled, 0)
	second    = prooftest.NewTransfer(local.Settled, 2)
)

func proveStatement(author label.LedgerID, encoded []byte) proof.StatementProof {
	return (&prooftest.Chain{Ledger: author}).ProveMessage((author+1)%3, encoded)
}

// findGaps returns the gaps that remain of ledger 0's two Exports, given others.
func findGaps(others ...proof.StatementProof) []challenge.ProvenGap {
	return challenge.FindGaps(issued.ID, append(others, proveStatement(0, departure.Export), proveStatement(0, second.Export)))
}

func TestOnlyAnArrivalAnswersAGap(t *testing.T) {
	late := departure.Settled
	late.Version = local.Settled.Version
	for name, test := range map[string]struct {
		author    label.LedgerID
		encoded   []byte
		isArrival bool
	}{
		"export_to_the_exporter":  {1, arrival.Export, true},
		"return_of_first_order":   {1, departure.Return, true},
		"return_of_another_order": {2, second.Return, false},
		"own_statement":           {0, local.Export, false},
		"export_to_a_third":       {1, prooftest.NewTransfer(departure.Settled, 2).Export, false},
		"version_outside_the_gap": {1, prooftest.NewTransfer(late, 0).Export, false},
		"settle":                  {1, departure.Settle, false},
	} {
		statement := proveStatement(test.author, test.encoded)
		answer, err := codec.Parse[challenge.Answer]((&challenge.Answer{Gap: findGaps()[0].Gap, Arrival: &statement}).AppendTo(nil))
		if err != nil || (answer.Verify(keyring) == nil) != test.isArrival {
			t.Errorf("%s: errors are %v and %v, expected isArrival %t", name, err, answer.Verify(keyring), test.isArrival)
		}
		answer.Arrival.Sequence++
		if answer.Verify(keyring) == nil {
			t.Errorf("%s: an answer with an invalid proof verifies", name)
		}
	}
	if challenge.NewPrunedAnswer(prooftest.Network, findGaps()[0].Gap, 0, prooftest.Owner).Verify(keyring) == nil {
		t.Error("a pruned answer that no replica of the exporter signed verifies")
	}
}

func TestRefusedExportIsNoArrival(t *testing.T) {
	settled, refused := findGaps(proveStatement(1, arrival.Export)), findGaps(proveStatement(1, arrival.Export), proveStatement(0, arrival.Return))
	if len(settled) != 0 || len(refused) != 1 {
		t.Fatalf("gap counts are %d without the Return and %d with it, expected 0 and 1", len(settled), len(refused))
	}
}

func TestSubmissionNeedsProofAndAuditor(t *testing.T) {
	verifyAuditor := func(certificate []byte, _ receipt.PublicKey) error {
		if len(certificate) == 0 {
			return errors.New("no certificate")
		}
		return nil
	}
	forgery := local.Settled
	forgery.Backing = receipt.Backing{{Issuer: 2, Quantity: 1}}
	for name, modify := range map[string]func(*challenge.Submission){
		"valid":          func(*challenge.Submission) {},
		"no_auditor":     func(s *challenge.Submission) { s.Challenge.Certificate = nil },
		"other_key":      func(s *challenge.Submission) { s.Challenge.Auditor[0]++ },
		"invalid_proof":  func(s *challenge.Submission) { s.Statements.Statements[1].Sequence++ },
		"missing_return": func(s *challenge.Submission) { s.Statements.Statements = s.Statements.Statements[:2] },
		"other_backing": func(s *challenge.Submission) {
			s.Statements.Statements[1] = proveStatement(0, prooftest.NewTransfer(forgery, 2).Export)
		},
		"padding": func(s *challenge.Submission) {
			s.Statements.Statements = append(s.Statements.Statements, proveStatement(1, departure.Settle))
		},
	} {
		gap := findGaps(proveStatement(0, arrival.Return))[0]
		submission := challenge.Submission{
			Challenge: challenge.New(prooftest.Network, gap.Gap, []byte{1}, prooftest.Owner), Statements: proof.Relay{Statements: gap.Statements},
		}
		modify(&submission)
		parsed, err := codec.Parse[challenge.Submission](submission.AppendTo(nil))
		if err != nil || (parsed.Verify(keyring, verifyAuditor) == nil) != (name == "valid") {
			t.Errorf("%s: errors are %v and %v", name, err, parsed.Verify(keyring, verifyAuditor))
		}
	}
}

func TestSameLedgerTransferOpensNoGap(t *testing.T) {
	gaps := challenge.FindGaps(issued.ID, []proof.StatementProof{proveStatement(0, local.Export), proveStatement(0, second.Export)})
	if len(gaps) != 0 {
		t.Errorf("gaps are %+v, expected none", gaps)
	}
}

package ledger

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// openPayload decodes the payload of body and, with verify, checks its signatures.
func (p *preparer) openPayload(body *requestBody, verify bool) (err error) {
	switch body.Kind {
	case message.RequestUpdateManifest:
		if !verify {
			body.manifest, err = state.ParseCertifiedManifest(body.Payload)
			return err
		}
		body.manifest, err = proof.ParseManifest(body.Payload)
		if err != nil {
			return err
		}
		if !p.genesis.HasSameHolder(body.manifest, proof.AuthorityHolder) {
			return fmt.Errorf("authority_key is %v, expected %v or a replacement of it", body.manifest.AuthorityKey, p.genesis.AuthorityKey)
		}
		return body.manifest.Verify(p.verifier)
	case message.RequestMigrateWarrants:
		body.numbers, err = message.ParseWarrantNumbers(body.Payload)
		return err
	case message.RequestChallenge, message.RequestAnswer:
		return p.openChallengePayload(body, verify)
	case message.RequestContradiction:
		return p.openContradiction(body, verify)
	case message.RequestRelay:
		return p.openRelay(body, verify)
	case message.RequestAuthorityRelay:
		return errors.New("only earlier releases relayed the statements of a retired ledger")
	case message.RequestRetire:
		retirement, err := proof.ParseRetirement(body.Payload)
		body.retirement = &retirement
		if err != nil || !verify {
			return err
		}
		return retirement.Verify(p.keyring)
	case message.RequestReclaim:
		body.strandedIDs, err = reclaim.ParseIDs(body.Payload)
		return err
	default:
		body.accused, err = p.openAccusation(body.Kind, body.Payload, verify)
		return err
	}
}

// openAccusation returns the ledger that an Evidence or DeclareFaulty payload accuses.
func (p *preparer) openAccusation(kind message.RequestKind, payload []byte, verify bool) (label.LedgerID, error) {
	accusation, err := proof.ParseAccusation(kind, payload)
	if err != nil {
		return 0, err
	}
	if !verify {
		return accusation.Accused(), nil
	}
	if usedSize := len(proof.EncodeAccusation(accusation)); usedSize != len(payload) {
		return 0, fmt.Errorf("%w: payload has %d bytes, of which verification needs only %d", proof.ErrInvalidEvidence, len(payload), usedSize)
	}
	_, err = accusation.VerifyAndDescribe(p.keyring)
	return accusation.Accused(), err
}

func (p *preparer) openRelay(body *requestBody, verify bool) error {
	relay, err := proof.ParseRelay(body.Payload)
	if err == nil && verify {
		err = relay.Verify(p.keyring)
	}
	if err != nil {
		return err
	}
	batches := make([]PreparedBatch, len(relay.Statements))
	for index := range relay.Statements {
		batches[index] = PreparedBatch{Sender: relay.Statements[index].Author(), Encoded: [][]byte{relay.Statements[index].Message}}
	}
	p.PrepareBatches(batches)
	for index := range batches {
		if batches[index].getSummary(0).isForIssuer {
			body.relayed = append(body.relayed, batches[index])
		} else if verify {
			return fmt.Errorf("relayed message %d is not a statement about the backing of ledger %d", index, p.id)
		}
	}
	return nil
}

// openChallengePayload decodes the payload of a Challenge or Answer request and, with verify, checks it.
func (p *preparer) openChallengePayload(body *requestBody, verify bool) error {
	if body.Kind == message.RequestAnswer {
		answer, err := codec.Parse[challenge.Answer](body.Payload)
		body.answeredGap = &answer.Gap
		if err != nil || !verify {
			return err
		}
		return answer.Verify(p.keyring)
	}
	submission, err := codec.Parse[challenge.Submission](body.Payload)
	body.challenge = &submission.Challenge
	if err != nil || !verify {
		return err
	}
	return submission.Verify(p.keyring, p.verifyAuditor)
}

// openContradiction decodes the payload of a Contradiction request and, with verify, checks its proofs.
func (p *preparer) openContradiction(body *requestBody, verify bool) error {
	contradiction, err := codec.Parse[challenge.Contradiction](body.Payload)
	if err != nil {
		return err
	}
	if holder := contradiction.Witness.Certified.Header.Ledger; holder != p.id {
		return fmt.Errorf("the witness is an event of ledger %d, expected %d", holder, p.id)
	}
	body.contradiction, err = faults.NewContradiction(&contradiction)
	if err != nil || !verify {
		return err
	}
	return contradiction.VerifyProofs(p.keyring)
}

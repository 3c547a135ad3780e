package legacy

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// openPayload decodes the payload of body and, with verify, checks its signatures.
func (p *preparer) openPayload(body *requestBody, verify bool) (err error) {
	switch body.Kind {
	case message.RequestUpdateManifest:
		if !verify {
			body.manifest, err = parseCertifiedManifest(body.Payload)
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
		statements, err := reclaim.ParseStatements(body.Payload)
		if err != nil {
			return err
		}
		return p.prepareRelayedStatements(body, statements, verify)
	case message.RequestRetire:
		retirement, err := proof.ParseRetirement(body.Payload)
		body.retirement = &retirement
		if err != nil || !verify {
			return err
		}
		return retirement.Verify(p.keyring)
	case message.RequestReclaim:
		return p.openReclaim(body)
	default:
		body.accused, err = p.openAccusation(body.Kind, body.Payload, verify)
		return err
	}
}

// openAccusation returns the ledger that an Evidence or DeclareFaulty payload accuses.
func (p *preparer) openAccusation(kind message.RequestKind, payload []byte, verify bool) (label.LedgerID, error) {
	accusation, err := parseAccusation(kind, payload)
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
	return p.prepareRelayedStatements(body, reclaim.StripProofs(relay.Statements), verify)
}

// prepareRelayedStatements sets body.relayed. With verify, each message must be a statement about this issuer's backing.
func (p *preparer) prepareRelayedStatements(body *requestBody, statements []reclaim.Statement, verify bool) error {
	var signatures signatureBatch
	for index, statement := range statements {
		relayed := new(preparedMessage)
		err := p.parseMessage(relayed, statement.Author, statement.Message)
		if verify && (err != nil || !relayed.issuers.Contains(p.id)) {
			return fmt.Errorf("relayed message %d is not a statement about the backing of ledger %d", index, p.id)
		}
		if err == nil {
			p.addExportSignatures(&signatures, relayed, len(body.relayed))
			body.relayed = append(body.relayed, relayed)
		}
	}
	for _, use := range signatures.takeInvalidUses(p.verifier) {
		body.relayed[use.inputIndex].Steps[use.stepIndex].Err = ErrInvalidSignature
	}
	return nil
}

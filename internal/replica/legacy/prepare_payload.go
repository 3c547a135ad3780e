package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// openPayload decodes the payload of body.
func (p *preparer) openPayload(body *requestBody) (err error) {
	switch body.Kind {
	case message.RequestUpdateManifest:
		body.manifest, err = parseCertifiedManifest(body.Payload)
		return err
	case message.RequestMigrateWarrants:
		body.numbers, err = message.ParseWarrantNumbers(body.Payload)
		return err
	case message.RequestChallenge, message.RequestAnswer:
		return p.openChallengePayload(body)
	case message.RequestContradiction:
		return p.openContradiction(body)
	case message.RequestRelay:
		return p.openRelay(body)
	case message.RequestAuthorityRelay:
		statements, err := reclaim.ParseStatements(body.Payload)
		if err != nil {
			return err
		}
		return p.prepareRelayedStatements(body, statements)
	case message.RequestRetire:
		retirement, err := proof.ParseRetirement(body.Payload)
		body.retirement = &retirement
		return err
	case message.RequestReclaim:
		return p.openReclaim(body)
	default:
		accusation, err := proof.ParseAccusation(body.Kind, body.Payload)
		if err == nil {
			body.accused = accusation.Accused()
		}
		return err
	}
}

func (p *preparer) openRelay(body *requestBody) error {
	relay, err := proof.ParseRelay(body.Payload)
	if err != nil {
		return err
	}
	return p.prepareRelayedStatements(body, reclaim.StripProofs(relay.Statements))
}

// prepareRelayedStatements sets body.relayed.
func (p *preparer) prepareRelayedStatements(body *requestBody, statements []reclaim.Statement) error {
	var signatures signatureBatch
	for _, statement := range statements {
		relayed := new(preparedMessage)
		err := p.parseMessage(relayed, statement.Author, statement.Message)
		if err == nil {
			p.addExportSignatures(&signatures, relayed, len(body.relayed))
			body.relayed = append(body.relayed, relayed)
		}
	}
	for _, use := range signatures.takeInvalidUses(p.verifier) {
		body.relayed[use.inputIndex].Steps[use.stepIndex].Err = errInvalidSignature
	}
	return nil
}

package ledger

import (
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// openPayload decodes the payload of body and, with verify, checks its signatures.
func (p *preparer) openPayload(body *requestBody, verify bool) (err error) {
	switch body.Kind {
	case message.RequestUpdateManifest:
		if body.manifest, err = proof.ParseManifest(body.Payload); err != nil || !verify {
			return err
		}
		if body.manifest.AuthorityKey != p.genesis.AuthorityKey {
			return fmt.Errorf("authority_key is %v, expected %v", body.manifest.AuthorityKey, p.genesis.AuthorityKey)
		}
		return body.manifest.Verify(p.verifier)
	case message.RequestMigrateWarrants:
		body.numbers, err = message.ParseWarrantNumbers(body.Payload)
		return err
	case message.RequestRelay:
		var signatures signatureBatch
		err = p.openRelay(body.Payload, verify, func(author label.LedgerID, encoded []byte) {
			if relayed := new(preparedMessage); p.parseMessage(relayed, author, encoded) == nil {
				p.addExportSignatures(&signatures, relayed, len(body.relayed))
				body.relayed = append(body.relayed, relayed)
			}
		})
		for _, use := range signatures.takeInvalidUses(p.verifier) {
			body.relayed[use.inputIndex].Steps[use.stepIndex].Err = ErrInvalidSignature
		}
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
	if verify {
		_, err = accusation.Explain(p.keyring)
	}
	return accusation.Accused(), err
}

// openRelay calls visit for each statement of a Relay payload, in order.
func (p *preparer) openRelay(payload []byte, verify bool, visit func(author label.LedgerID, encoded []byte)) error {
	relay, err := proof.ParseRelay(payload)
	if err == nil && verify {
		err = relay.Verify(p.keyring)
	}
	if err != nil {
		return err
	}
	for index := range relay.Statements {
		visit(relay.Statements[index].Author(), relay.Statements[index].Message)
	}
	return nil
}

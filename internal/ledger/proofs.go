package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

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

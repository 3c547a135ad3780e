package ledger

import (
	"errors"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// openAccusation returns the ledger that an Evidence or DeclareFaulty payload accuses.
func (p *preparer) openAccusation(kind message.RequestKind, payload []byte, verify bool) (label.LedgerID, error) {
	return 0, errors.ErrUnsupported
}

// openRelay calls visit for each statement of a Relay payload, in order.
func (p *preparer) openRelay(payload []byte, verify bool, visit func(author label.LedgerID, encoded []byte)) error {
	return errors.ErrUnsupported
}

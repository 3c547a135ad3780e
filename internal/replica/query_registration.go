package replica

import (
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerStateQuery(api.QueryRegistration, (*Replica).handleRegistrationQuery) }

// handleRegistrationQuery needs no role: only a client that knows a whole state can compute its digest.
func (r *Replica) handleRegistrationQuery(q query) {
	if expected := len(receipt.Digest{}); len(q.body) != expected {
		r.respondWithError(q.replyAddress, api.ErrorCode_INVALID, fmt.Errorf("digest has %d bytes, expected %d", len(q.body), expected))
		return
	}
	r.respondWithJSON(q, r.ledger.IsRegistered(receipt.Digest(q.body)))
}

package replica

import (
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/message"
)

func init() { registerStateQuery(api.QueryHoldings, (*Replica).handleHoldingsQuery) }

func (r *Replica) handleHoldingsQuery(q query) {
	var parameters api.HoldingsQuery
	if !r.parseQuery(q, &parameters) || !r.requireOwnerAccess(q, &parameters.OwnerAccess) || !r.requireHeight(q, parameters.MinHeight) {
		return
	}
	var result api.HoldingsResult
	start := uint64(parameters.RangeIndex) * api.HoldingsRangeSize
	result.ReceiptIDs, result.IsLastRange = r.ledger.AppendOwnedIDs(nil, parameters.Owner, start, start+api.HoldingsRangeSize)
	r.respondWithJSON(q, result)
}

// requireOwnerAccess responds with an error unless the client may see the whole
// ledger or proves that it holds the owner's key.
func (r *Replica) requireOwnerAccess(q query, access *api.OwnerAccess) bool {
	ledger := r.config.ID.Ledger
	item := signature.Item{PublicKey: access.Owner, Digest: access.Digest(r.config.Keyring.Network(), ledger), Signature: access.Signature}
	isCurrent := r.now <= access.Expiry && access.Expiry <= r.now.Add(message.MaxLifetime)
	if q.client.canSeeLedger(ledger) || isCurrent && signature.Verify(r.config.Verifier, item) {
		return true
	}
	r.respondWithError(q.replyAddress, api.ErrorCode_PERMISSION_DENIED, fmt.Errorf(
		"listing or following owner %v needs a current signature of that key, or the certificate of an auditor or of the operator of ledger %d",
		access.Owner, ledger))
	return false
}

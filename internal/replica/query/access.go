package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

func (s *Service) checkRole(q request, required role) error {
	ledgerID := s.loop.ID().Ledger
	switch {
	case required == roleAny || q.client.CanSeeLedger(ledgerID):
		return nil
	case required == roleOwner:
		return s.checkOwnerSignature(q)
	default:
		return newError(api.ErrorCode_PERMISSION_DENIED, "this query needs the certificate of an auditor or of the operator of ledger %d", ledgerID)
	}
}

// checkOwnerSignature verifies the api.OwnerAccess that the parameters of q embed.
func (s *Service) checkOwnerSignature(q request) error {
	var access api.OwnerAccess
	err := q.parseBody(&access)
	if err != nil {
		return err
	}
	ledgerID := s.loop.ID().Ledger
	q.meter.work += signatureCost
	item := signing.Item{PublicKey: access.GetSigner(access.Owner), Digest: access.Digest(s.config.Keyring.Network(), ledgerID), Signature: access.Signature}
	if s.isCurrentExpiry(access.Expiry) && access.IsValidFor(access.Owner) && signature.Verify(s.config.Verifier, item) {
		return nil
	}
	return newError(api.ErrorCode_PERMISSION_DENIED,
		"listing or following owner %v needs a current signature of that key or of a member of that account, or the certificate of an auditor or of the operator of ledger %d",
		access.Owner, ledgerID)
}

func (s *Service) isCurrentExpiry(expiry receipt.Timestamp) bool {
	now := s.loop.WallTime()
	return now <= expiry && expiry <= now.Add(message.MaxLifetime)
}

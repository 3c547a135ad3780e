package proof_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestUpdateKeepsEveryRevocation(t *testing.T) {
	current, next := prooftest.NewManifest(1), prooftest.NewManifest(3)
	current.RevokedClients, next.RevokedClients = []receipt.PublicKey{{1}}, []receipt.PublicKey{{2}, {3}}
	expectError(t, current.CheckUpdate(next), proof.ErrInvalidManifest, "revocation")
	next.RevokedClients = append(next.RevokedClients, current.RevokedClients...)
	expectError(t, current.CheckUpdate(next), nil, "")
}

package ledger_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/proof"
)

// unprovenSurvivor is the only running replica of ledger C. It has the records, but no certificates.
type unprovenSurvivor struct{ *authorityNetwork }

func (s unprovenSurvivor) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	switch {
	case replica != proof.ReplicaID{Ledger: ledgerC}:
		return nil, client.ErrUnavailable
	case kind == reclaim.QueryRecords:
		return s.QueryMatching(ctx, ledgerC, kind, body)
	}
	return json.Marshal(map[string]any{reclaim.QueryFirstHeight: 1, api.QueryHeight: s.nodes[ledgerC].height, reclaim.QueryProof: reclaim.Proof{}}[kind])
}

func TestRetirementRelaysNoUnprovenExportOfASurvivor(t *testing.T) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	c.transferReceipt(&c.ofAlice, ledgerC, bob)
	config, signed := c.newConfig(nil), proof.NewRetirement(authority, networkID, ledgerC, "test")
	c.requireNoError(config.Keyring.AddRetirement(proof.NewRetirement(authority, networkID, ledgerF, "test").AppendTo(nil)))
	delete(c.honest, ledgerF)
	delete(c.honest, ledgerC)
	config.Survivors = unprovenSurvivor{c.authorityNetwork}
	if _, err := retirement.RetireLedger(t.Context(), config, signed); !errors.Is(err, retirement.ErrIncompleteSurvivor) {
		t.Fatalf("error is %v, expected %v", err, retirement.ErrIncompleteSurvivor)
	}
	config.IsForced = true
	_, err := retirement.RetireLedger(t.Context(), config, signed)
	c.requireNoError(err)
	c.requireOwner(ledgerA, alice)
}

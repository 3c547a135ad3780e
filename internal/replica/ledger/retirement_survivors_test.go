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
// Since its restart it lacks a quorum, so it serves no state.
type unprovenSurvivor struct {
	*authorityNetwork
	proofQueryCount int
}

func (s *unprovenSurvivor) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	switch {
	case replica != proof.ReplicaID{Ledger: ledgerC} || kind == api.QueryHeight:
		return nil, client.ErrUnavailable
	case kind == reclaim.QueryRecords:
		return s.QueryMatching(ctx, ledgerC, kind, body)
	case kind == reclaim.QueryProof:
		s.proofQueryCount++
	}
	return json.Marshal(map[string]any{reclaim.QueryFirstHeight: 1, api.QueryStatus: api.StatusResult{Height: s.nodes[ledgerC].height}, reclaim.QueryProof: reclaim.Proof{}}[kind])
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
	survivor := &unprovenSurvivor{authorityNetwork: c.authorityNetwork}
	config.Survivors = survivor
	if _, err := retirement.RetireLedger(t.Context(), config, signed); !errors.Is(err, retirement.ErrIncompleteSurvivor) {
		t.Fatalf("error is %v, expected %v", err, retirement.ErrIncompleteSurvivor)
	}
	if survivor.proofQueryCount == 0 {
		t.Fatal("proofQueryCount is 0, expected a search of the survivor's archive")
	}
	config.IsForced = true
	_, err := retirement.RetireLedger(t.Context(), config, signed)
	c.requireNoError(err)
	c.requireOwner(ledgerA, alice)
}

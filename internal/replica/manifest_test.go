package replica

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestCommittedManifestReplacesEarlierVersionOfAnotherBranch(t *testing.T) {
	genesis := prooftest.NewManifest(1)
	createBranch := func(version byte) *proof.Manifest {
		manifest := genesis.Clone()
		manifest.Version, manifest.RevokedClients = uint64(version), []receipt.PublicKey{{version}}
		manifest.Sign(symbolic.Signer(genesis.AuthorityKey))
		return manifest
	}
	loop, keyring, committed := looptest.NewHost().Loop, proof.NewKeyring(createBranch(2), symbolic.Verifier{}), createBranch(3)
	engine := execution.New(loop, execution.Config{Ledger: ledger.Config{Genesis: committed, Keyring: keyring}, Verifier: symbolic.Verifier{}})
	defer engine.Close()
	(&Replica{loop: loop, engine: engine, config: Config{Genesis: genesis, Keyring: keyring}}).adoptManifest()
	if conflict, found := errors.AsType[*ManifestConflictError](loop.Err()); !found || conflict.Committed.Version != 3 {
		t.Errorf("the error is %v, expected a conflict with committed version 3", loop.Err())
	}
}

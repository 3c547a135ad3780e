package replica

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/proof"
)

// Only the inputs of a partial check list the signatures that its execution has assumed to be valid.
func TestDecodeAheadKeepsInputsOfPartialCheck(t *testing.T) {
	loop := looptest.NewHost().Loop
	engine := execution.New(loop, execution.Config{
		Ledger: ledger.Config{Genesis: prooftest.NewManifest(1), Keyring: prooftest.NewKeyring(1)}, Verifier: symbolic.Verifier{},
	})
	defer engine.Close()
	blocks := []*consensus.Block{{Payload: new(blockdata.Payload).Encode()}, {Payload: new(blockdata.Payload).Encode()}}
	engine.CheckParts(blocks[0], 1, func([]*proof.Delivery) error { return nil })
	partlyChecked := blocks[0].Decoded
	application{&Replica{loop: loop, engine: engine}}.DecodeAhead(blocks, func() bool { return true })
	if partlyChecked == nil || blocks[0].Decoded != partlyChecked || blocks[1].Decoded == nil {
		t.Errorf("the inputs are %p and %p, expected %p and new ones", blocks[0].Decoded, blocks[1].Decoded, partlyChecked)
	}
}

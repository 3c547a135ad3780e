package compaction_test

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

// verifyFirstBlock verifies block as the compact form of whole[0], after the honest form of the later blocks.
func verifyFirstBlock(t *testing.T, whole history, block []byte) error {
	verifier, compact := compaction.BlockVerifier{VerifyCertificate: func(*proof.CertifiedHeader) error { return nil }}, whole.compactEntries(t, uint64(len(whole)))
	for index, entry := range slices.Backward(compact) {
		header := proof.Header{Network: prooftest.Network, Height: entry.Height}
		compaction.ComputeContentsDigest(whole[index].Block).StoreIn(&header)
		entry.CertifiedHeader = new(prooftest.CertifyHeader(header, 0)).AppendTo(nil)
		if index == 0 && block != nil {
			entry.Block = block
		}
		err := verifier.VerifyBlock(&header, &entry)
		if err != nil {
			return err
		}
	}
	return nil
}

func encodeFirstBlock(deliveries ...[]byte) []byte {
	return (&consensus.Block{Height: 1, Payload: (&blockdata.Payload{Deliveries: deliveries}).Encode()}).Encoded()
}

func createWindow(deliveries ...[]byte) history {
	whole := make(history, compaction.GetWindowEnd(1))
	for index := range whole {
		whole[index].Height = uint64(index + 1)
		whole[index].Block = (&consensus.Block{Height: uint64(index + 1), Payload: new(blockdata.Payload).Encode()}).Encoded()
	}
	whole[0].Block = encodeFirstBlock(deliveries...)
	return whole
}

func TestHonestCompactBlocksAreProven(t *testing.T) {
	for seed := range uint64(4) {
		requireNoError(t, verifyFirstBlock(t, createHistory(seed, 20), nil))
	}
}

func TestOnlyTheHonestCompactFormIsProven(t *testing.T) {
	var channel, oversizedChannel testChannel
	first, second := channel.sendBatches(1, 1), channel.sendBatches(1, 1)
	oversized := oversizedChannel.sendBatches(1, 2047)
	withoutProof := createWindow(first, second).compactEntries(t, 1)[0].Block
	for name, test := range map[string]struct {
		whole  history
		forged []byte
	}{
		"another valid proof":     {createWindow(first), encodeFirstBlock(oversized)},
		"surplus proof":           {createWindow(first, second), encodeFirstBlock(first, second)},
		"omitted oversized proof": {createWindow(oversized, second), withoutProof},
	} {
		requireNoError(t, verifyFirstBlock(t, test.whole, nil))
		if verifyFirstBlock(t, test.whole, test.forged) == nil {
			t.Errorf("%s is accepted, expected %v", name, compaction.ErrUnprovenBlock)
		}
	}
}

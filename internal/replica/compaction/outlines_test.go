package compaction_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/proof"
)

func appendAcknowledgement(encoded []byte) []byte {
	block, _ := consensus.ParseBlock(encoded)
	payload, _ := blockdata.ParsePayload(block.Payload)
	payload.Deliveries = append(payload.Deliveries, new(testChannel).sendBatches(0, 1))
	block.Payload = payload.Encode()
	return block.AppendTo(nil)
}

func TestExpandedBlockHasOriginalSizeAndContents(t *testing.T) {
	whole := createHistory(1, 20)
	for index, entry := range whole.compactEntries(t, historyHeight) {
		expected, err := consensus.ParseBlock(whole[index].Block)
		requireNoError(t, err)
		header := &proof.Header{Height: entry.Height, InputsDigest: expected.Hash()}
		variants := [][]byte{entry.Block}
		if len(entry.ProofOutlines) > 0 {
			variants = append(variants, appendAcknowledgement(entry.Block))
		}
		for _, compact := range variants {
			actual, err := compaction.ExpandBlock(header, compact, entry.ProofOutlines)
			requireNoError(t, err)
			if len(actual.Payload) != len(expected.Payload) ||
				compaction.ComputeContentsDigest(actual.Encoded()) != compaction.ComputeContentsDigest(expected.Encoded()) {
				t.Fatalf("the expanded block at height %d has another size or contents digest", entry.Height)
			}
		}
		_, err = compaction.ExpandBlock(header, entry.Block, nil)
		if isChanged := len(entry.Block) != len(whole[index].Block); (err != nil) != isChanged {
			t.Fatalf("without outlines at height %d, the error is %v and isChanged is %t", entry.Height, err, isChanged)
		}
	}
}

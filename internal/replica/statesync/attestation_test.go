package statesync

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/proof"
)

const attestedWindowCount = 3

// newTestAttester returns a replica whose blocks contain text, and whose key is that of epoch.
func newTestAttester(t *testing.T, index uint8, epoch int, text string) *attester {
	store, err := storage.Open(memfs.New(1), storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for height := uint64(1); height <= attestedWindowCount*windowBlocks; height++ {
		store.AppendBlock(height, fmt.Append(nil, text, height), nil)
		store.AppendCommit(height, int64(height), nil, nil, nil)
	}
	signer := symbolic.NewSigner(fmt.Sprintf("replica 0/%d, epoch %d", index, epoch))
	return &attester{proof.ReplicaID{Index: index}, store, prooftest.NewKeyring(1), signer, symbolic.Verifier{}}
}

// buildAttestedResponse has entries of all three windows from source, with the attestations of signer.
func buildAttestedResponse(t *testing.T, source, signer *attester) *Message {
	for windowEnd := windowBlocks; windowEnd <= attestedWindowCount*windowBlocks; windowEnd += windowBlocks {
		err := source.store.WriteAttestation(getAttestationOffset(windowEnd), signer.signWindow(windowEnd))
		if err != nil {
			t.Fatal(err)
		}
	}
	syncer := New(source.id.Index, source.store.(Store), nil)
	syncer.attester = source
	return syncer.readResponse(&Message{Kind: KindCompactEntriesRequest, Index: withAttestations, Height: 150, Count: 140}, nil)
}

func TestOneReplicaCannotForgeAttestedHistory(t *testing.T) {
	const sourceIndex, entryCount, firstWindowEntryCount = 1, 140, 22
	requester, peer := newTestAttester(t, 0, 0, "block"), newTestAttester(t, 2, 0, "block")
	honest, liar := newTestAttester(t, sourceIndex, 0, "block"), newTestAttester(t, sourceIndex, 0, "forged")
	expectCount := func(name string, response *Message, expected int) {
		if actual := len(requester.selectAttestedEntries(sourceIndex, response, response.Entries)); actual != expected {
			t.Errorf("%s: %d entries are attested, expected %d", name, actual, expected)
		}
	}
	expectCount("honest", buildAttestedResponse(t, honest, peer), entryCount)
	expectCount("other blocks", buildAttestedResponse(t, liar, peer), 0)
	expectCount("own signature", buildAttestedResponse(t, liar, liar), 0)
	expectCount("key of another epoch", buildAttestedResponse(t, liar, newTestAttester(t, 2, 1, "forged")), 0)

	response := buildAttestedResponse(t, honest, peer)
	response.Entries[firstWindowEntryCount].Block = nil
	expectCount("changed block", response, firstWindowEntryCount)

	response = buildAttestedResponse(t, honest, peer)
	response.Entries = slices.Delete(response.Entries, firstWindowEntryCount, firstWindowEntryCount+int(windowBlocks))
	response.Data = slices.Delete(response.Data, attestationBytes, 2*attestationBytes)
	expectCount("omitted window", response, firstWindowEntryCount)

	response = buildAttestedResponse(t, honest, peer)
	response.Digests = slices.Insert(response.Digests, len(response.Digests)-10, computeDigests(response.Entries[1:])...)
	response.Entries = append(response.Entries[:1], storagetypes.Entry{Height: response.Height - 1})
	expectCount("surplus entry", response, 0)
}

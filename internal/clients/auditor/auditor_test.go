package auditor

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func encodeObservations(t testing.TB, author label.LedgerID, sequence uint64, encoded []byte) []byte {
	t.Helper()
	statement, err := transition.ParseStatement(prooftest.Network, author, encoded)
	if err != nil {
		t.Fatal(err)
	}
	var writer auditquery.ObservationWriter
	var exported message.ReceiptVersion
	if statement.Kind == message.KindExport {
		exported = message.ReceiptVersion{ID: statement.States[0].ID, Version: statement.States[0].Version}
	}
	writer.AddObservation(statement.Kind, &statement.OrderID, exported)
	writer.FinishBatch(author, sequence)
	return writer.Block
}

func TestTrackerSuspectsOnlyConflicts(t *testing.T) {
	tracker := newTracker(100)
	expectSuspects := func(expected int, author, receiver label.LedgerID, sequence int, encoded []byte) {
		t.Helper()
		if _, suspects, err := tracker.addBlock(receiver, encodeObservations(t, author, uint64(sequence), encoded), false); err != nil || len(suspects) != expected {
			t.Fatalf("suspects are %v and error is %v, expected %d suspects", suspects, err, expected)
		}
	}
	// The receipt alternates between ledgers 0 and 1.
	hops := []prooftest.Transfer{prooftest.NewTransfer(prooftest.NewState(0, 1), 1)}
	for len(hops) < 2*chunkSize {
		state := hops[len(hops)-1].Settled
		hops = append(hops, prooftest.NewTransfer(state, 1-state.Controller))
	}
	for start := 0; start < len(hops); start += chunkSize {
		for _, offset := range rand.New(rand.NewPCG(1, 2)).Perm(chunkSize) {
			hop := hops[start+offset]
			for destination, retransmission := hop.Settled.Controller, 0; retransmission < 2; retransmission++ {
				expectSuspects(0, 1-destination, destination, start+offset, hop.Export)
				expectSuspects(0, destination, 1-destination, start+offset, hop.Settle)
			}
		}
	}
	expectSuspects(1, 1, 2, 999, prooftest.NewTransfer(hops[len(hops)-2].Settled, 2).Export)
	expectSuspects(1, 1, 0, 1000, prooftest.NewTransfer(hops[0].Settled, 0).Export)
	expectSuspects(1, 1, 0, 1001, hops[0].Return)
	expectSuspects(0, 0, 2, 1002, prooftest.NewTransfer(hops[len(hops)-1].Settled, 2).Export)
}

func TestLaggingFeedIsNotSuspect(t *testing.T) {
	versions := newTracker(10).exports
	for _, offset := range rand.New(rand.NewPCG(1, 2)).Perm(500) {
		if versions.addVersion(1, uint64(1000+offset), 0, false) != observationNew {
			t.Fatalf("the first export of version %d is suspect", 1000+offset)
		}
	}
	if versions.addVersion(1, 1001, 0, false) == observationNew {
		t.Fatal("the second export of an old version is not suspect")
	}
}

func TestEvictedChunkHidesNoSecondExport(t *testing.T) {
	versions, isExported := exportedVersions{newRecentMap[versionRange](10), newRecentMap[uint64](8)}, map[uint64]bool{}
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		version := random.Uint64N(100 * chunkSize)
		if versions.addVersion(1, version, 0, random.IntN(2) == 0) == observationNew && isExported[version] {
			t.Fatalf("the second export of version %d is not suspect", version)
		}
		isExported[version] = true
	}
}

func TestInventedVersionDoesNotHideSecondExport(t *testing.T) {
	tracker := newTracker(10)
	_, _, _ = tracker.addBlock(1, append(encodeExportObservation(0, 1, 7), encodeExportObservation(1, 1, 1<<60)...), false)
	if _, suspects, _ := tracker.addBlock(2, encodeExportObservation(0, 1, 7), false); len(suspects) != 1 {
		t.Fatal("an invented version hides a second export")
	}
}

func TestRecentMapIsBounded(t *testing.T) {
	recent := newRecentMap[int](10)
	for key := range uint64(103) {
		recent.setValue(key, 0, false)
	}
	if _, found := recent.getValue(98); !found || recent.countEntries() > 10 {
		t.Fatalf("entry count is %d and found is %t, expected the last 5 to 10", recent.countEntries(), found)
	}
}

func TestLyingReplicaNeitherHidesNorInventsObservations(t *testing.T) {
	state := prooftest.NewState(0, 1)
	export := prooftest.NewTransfer(state, 1).Export
	blocks := [][]byte{encodeObservations(t, 0, 0, export), encodeObservations(t, 0, 1, export)}
	honest := auditquery.Page{Height: 2, Items: blocks}
	for name, lie := range map[string]auditquery.Page{
		"hidden_observation":   {Height: 2, Items: [][]byte{blocks[0], nil}},
		"hidden_block":         {Height: 1, Items: blocks[:1]},
		"invented_observation": {Height: 2, Items: [][]byte{blocks[0], encodeObservations(t, 0, 7, export)}},
	} {
		t.Run(name, func(t *testing.T) {
			factory := promauto.With(nil)
			f := newFollower(newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), factory), 1, factory)
			f.height = 0
			f.auditPages(&honest, &lie)
			rest := auditquery.Page{Height: 2, Items: blocks[1:]}
			lie.Items = lie.Items[1:]
			f.auditPages(&rest, &lie)
			if f.height != 1 || f.firstReplica == 0 || len(f.suspects[0]) != 0 {
				t.Fatalf("height is %d and first replica is %d, expected 1 and another pair, without suspects", f.height, f.firstReplica)
			}
			f.auditPages(&rest, &rest)
			if len(f.suspects[0]) != 1 {
				t.Fatalf("suspect count is %d, expected 1", len(f.suspects[0]))
			}
		})
	}
}

func TestFollowerReadsFullPagesAtOnceWhileItCatchesUp(t *testing.T) {
	factory := promauto.With(nil)
	f := newFollower(newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), factory), 1, factory)
	f.height = 0
	items := [][]byte{codec.AppendBytes([]byte{1, 0}, make([]byte, 33*(auditquery.PageBytes/33+1)))}
	for index, poll := range []struct {
		honestHeight uint64
		isCatchingUp bool
	}{{20, true}, {20, true}, {22, false}} {
		delay := f.auditPages(&auditquery.Page{Height: poll.honestHeight, Items: items}, &auditquery.Page{Height: 20, Items: items})
		if delay != 0 || (f.firstReplica == 0) != poll.isCatchingUp {
			t.Fatalf("poll %d: delay is %v and first replica is %d, expected no delay, and replica 0 only while the backlog falls", index, delay, f.firstReplica)
		}
	}
}

func FuzzParseObservations(f *testing.F) {
	transfer := prooftest.NewTransfer(prooftest.NewState(0, 1), 1)
	f.Add((&auditquery.Page{Items: [][]byte{encodeObservations(f, 0, 0, transfer.Export), encodeObservations(f, 1, 0, transfer.Return)}}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		page, _ := auditquery.ParsePage(encoded)
		for _, block := range page.Items {
			if counts, suspects, _ := newTracker(4).addBlock(0, block, false); len(suspects) > counts.observationCount {
				t.Fatalf("%d observations have %d suspects", counts.observationCount, len(suspects))
			}
		}
	})
}

// The versions of same-ledger transfers are in no observation, so a liar can leave gaps.
func TestGapDoesNotHideOldSecondExport(t *testing.T) {
	for _, latestVersion := range []uint64{9, 7 + 64, 1000} {
		tracker := newTracker(10)
		_, _, _ = tracker.addBlock(1, append(encodeExportObservation(0, 1, 7), encodeExportObservation(1, 1, latestVersion)...), false)
		for version, expectedCount := range map[uint64]int{6: 0, 7: 1, 8: 0} {
			if _, suspects, _ := tracker.addBlock(2, encodeExportObservation(0, 1, version), false); len(suspects) != expectedCount {
				t.Errorf("after versions 7 and %d, version %d has %d suspects, expected %d", latestVersion, version, len(suspects), expectedCount)
			}
		}
	}
}

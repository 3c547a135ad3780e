package auditor

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const testLedgerCount = 4

// drawHonestMoves returns the moves of a receipt that leaves ledger 0, with refused orders and same-ledger transfers.
func drawHonestMoves(random *rand.Rand, count int) (moves []pathSpan) {
	holder := label.LedgerID(1)
	moves = append(moves, newMove(0, false, 0, holder))
	for version := uint64(1); len(moves) < count; version++ {
		destination := label.LedgerID(1 + random.IntN(testLedgerCount-1))
		if destination == holder {
			continue
		}
		moves = append(moves, newMove(version, false, holder, destination))
		if random.IntN(4) == 0 {
			moves = append(moves, newMove(version, true, destination, holder))
		} else {
			holder = destination
		}
	}
	return moves
}

func TestOnlyForgedMovesBreakPaths(t *testing.T) {
	for seed := range uint64(500) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1, 0)
		moves, expectedCount := drawHonestMoves(random, 1+random.IntN(30)), int(seed%2)
		if expectedCount == 1 {
			moves = append(moves, newMove(1<<random.IntN(63), false, 0, label.LedgerID(1+random.IntN(testLedgerCount-1))))
		}
		paths := newPathTracker(10)
		for _, index := range random.Perm(len(moves)) {
			paths.addMove(receipt.ID{1}, moves[index], random.IntN(2) == 0, now)
		}
		paths.joinOldPaths(now)
		if len(paths.broken) != expectedCount || len(paths.oldPaths) != 0 {
			t.Fatalf("seed %d: %d paths are broken and %d are old, expected %d and 0", seed, len(paths.broken), len(paths.oldPaths), expectedCount)
		}
	}
}

// One feed lags by 20 moves, so the path is broken nearly all the time.
func TestOnlyLastingGapOfFastReceiptIsDue(t *testing.T) {
	const lag = 20
	for _, isForged := range []bool{false, true} {
		paths, moves, takenCount := newPathTracker(10), drawHonestMoves(rand.New(rand.NewPCG(1, 2)), 1000), 0
		for index, move := range moves {
			now := time.Unix(int64(index), 0)
			if move.high.ledger != 1 {
				paths.addMove(receipt.ID{1}, move, false, now)
			}
			if index >= lag && moves[index-lag].high.ledger == 1 {
				paths.addMove(receipt.ID{1}, moves[index-lag], false, now)
			}
			if isForged && index == 500 {
				paths.addMove(receipt.ID{1}, newMove(3, false, 0, 2), false, now)
			}
			taken, found := paths.takeBrokenPath(0, now, func(broken brokenPath) bool { return now.Sub(broken.since) > 2*lag*time.Second })
			if found {
				takenCount++
				paths.finishBrokenPath(taken, now)
			}
		}
		if takenCount > 1 || (takenCount == 1) != isForged {
			t.Errorf("isForged is %t, and the path was due %d times", isForged, takenCount)
		}
	}
}

func TestBrokenPathsAreTakenByExporterInTurn(t *testing.T) {
	paths := newPathTracker(1000)
	for number := range byte(100) {
		exporter := label.LedgerID(number / 99)
		paths.addMove(receipt.ID{number}, newMove(0, false, exporter, 2), false, time.Time{})
		paths.addMove(receipt.ID{number}, newMove(2, false, exporter, 3), false, time.Time{})
	}
	taken, _ := paths.takeBrokenPath(1, time.Time{}, func(brokenPath) bool { return true })
	if taken.id != (receipt.ID{99}) {
		t.Errorf("took %+v, expected the only path of exporter 1", taken)
	}
}

func BenchmarkAddMove(b *testing.B) {
	const receiptCount = 4 << 20
	paths, now := newPathTracker(DefaultOptions().MaxReceipts), time.Now()
	var id receipt.ID
	for index := uint64(0); b.Loop(); index++ {
		binary.BigEndian.PutUint64(id[:], index%receiptCount)
		version := index / receiptCount
		paths.addMove(id, newMove(version, false, label.LedgerID(version), label.LedgerID(version+1)), false, now)
	}
}

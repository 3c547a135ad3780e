package auditor

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxTrackedAlarms bounds the receipts whose alarm is not repeated.
const maxTrackedAlarms = 1 << 18

// liveCopies holds the version of a receipt at each ledger where it is ACTIVE and untainted.
type liveCopies map[label.LedgerID]uint64

// alarmSet holds the receipts that have caused an alarm. It is safe for concurrent use.
type alarmSet struct {
	mutex    sync.Mutex
	seed     maphash.Seed
	receipts recentMap[struct{}]
}

func newAlarmSet() *alarmSet {
	return &alarmSet{seed: maphash.MakeSeed(), receipts: newRecentMap[struct{}](maxTrackedAlarms)}
}

func (s *alarmSet) addReceipt(id receipt.ID) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.receipts.addKey(maphash.Bytes(s.seed, id[:]))
}

func isUntaintedActive(view *message.ReceiptView) bool {
	return view.Status == message.StatusActive && view.TaintedBy.IsEmpty()
}

// checkLiveCopies raises an alarm for each of ids that is ACTIVE and untainted at
// two ledgers, unless one search of the archives yields new evidence. The next
// pass of the scanners then finds the copies that this evidence does not taint.
func (a *auditor) checkLiveCopies(ctx context.Context, ids ...receipt.ID) {
	duplicates := findSimultaneousCopies(ids, func(ids []receipt.ID) map[receipt.ID]liveCopies { return a.readLiveCopies(ctx, ids) })
	if len(duplicates) == 0 {
		return
	}
	ids = slices.Collect(maps.Keys(duplicates))
	lowestVersion := slices.Min(slices.Collect(maps.Values(duplicates[ids[0]])))
	hasNewEvidence, _ := a.collectEvidence(ctx, proof.Subject{Receipt: ids[0], Version: max(lowestVersion, 1) - 1}, label.Set{})
	if hasNewEvidence {
		return
	}
	for id, copies := range duplicates {
		if a.alarms.addReceipt(id) {
			var controllers label.Set
			for ledger := range copies {
				controllers.Add(ledger)
			}
			a.alarmCount.Inc()
			a.logger.Error("alarm: a receipt is live at several ledgers and no evidence exists", "receipt", id, "controllers", controllers)
			a.tracker.paths.breakPath(id, controllers.First(), time.Now())
		}
	}
}

// findSimultaneousCopies returns those of ids that have several copies. Versions never
// repeat, so copies that two successive calls of readCopies both show were live at the same moment.
func findSimultaneousCopies(ids []receipt.ID, readCopies func([]receipt.ID) map[receipt.ID]liveCopies) map[receipt.ID]liveCopies {
	isUnique := func(_ receipt.ID, copies liveCopies) bool { return len(copies) < 2 }
	first := readCopies(ids)
	maps.DeleteFunc(first, isUnique)
	if len(first) == 0 {
		return nil
	}
	second := readCopies(slices.Collect(maps.Keys(first)))
	for id, copies := range second {
		maps.DeleteFunc(copies, func(ledger label.LedgerID, version uint64) bool {
			earlier, found := first[id][ledger]
			return !found || earlier != version
		})
	}
	maps.DeleteFunc(second, isUnique)
	return second
}

func (a *auditor) readLiveCopies(ctx context.Context, ids []receipt.ID) map[receipt.ID]liveCopies {
	ctx, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	// A ledger that does not answer has no views.
	viewsByLedger, _ := incident.CallLedgers(a.archives.Keyring().RemainingLedgers(), func(ledger label.LedgerID) ([]message.ReceiptView, error) {
		return a.archives.Read(ctx, ledger, ids...)
	})
	copies := map[receipt.ID]liveCopies{}
	for _, id := range ids {
		copies[id] = liveCopies{}
	}
	for ledger, views := range viewsByLedger {
		for index := range views {
			if isUntaintedActive(&views[index]) {
				copies[ids[index]][label.LedgerID(ledger)] = views[index].State.Version
			}
		}
	}
	return copies
}

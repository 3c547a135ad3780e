package ledger_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestRetirementInRandomSchedules cuts the channels from ledger 0 one by one. It then retires that
// ledger and all liars, while they keep running, and interrupts the command a few times.
func TestRetirementInRandomSchedules(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := runScheduleWithCuts(t, seed)
			recorded, trades := s.drawSettlementRecords()
			s.retireWithInterruptions(label.NewSet(append(s.liars, 0)...), trades)
			s.deliverMessages()
			s.advanceTime(20*time.Minute, label.Set{}, s.deliverMessages)
			s.requireNoError(s.checker.CheckDetection(s.honest))
			s.checkHonestStatements()
			s.requireNoError(soundness.CheckMetalIsLive(s.honest))
			s.checkNothingWaits()
			if len(s.liars) == 0 {
				s.checkSettlementsHold(recorded)
			}
		})
	}
}

func runScheduleWithCuts(t *testing.T, seed uint64) *schedule {
	s := newScheduleWithPolicy(t, seed, ledger.LatestRulesVersion, []int{1, 5}[seed%2])
	for step := range scheduleStepCount {
		s.runStep()
		if step > scheduleStepCount/2 && s.drawOneIn(30) {
			s.blocked[route{0, s.drawLedger()}] = true
		}
	}
	return s
}

// Without archives and claims, the issuers' states alone must return all metal.
func TestRetirementAfterPruningInRandomSchedules(t *testing.T) {
	for seed := range *scheduleCount / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := runScheduleWithCuts(t, seed)
			c := &retirementCase{authorityNetwork: s.newAuthority()}
			c.undecided = retirement.UndecidedReturn
			c.pruneArchives(label.NewRangeSet(len(s.nodes)).Members()...)
			_, err := retirement.EstimateReclaims(t.Context(), c.newConfig(nil), 0)
			s.requireNoError(err)
			_, err = c.retireLedgers(label.NewSet(append(s.liars, 0)...))
			s.requireNoError(err)
			s.advanceTime(20*time.Minute, label.Set{}, s.deliverMessages)
			s.requireNoError(soundness.CheckMetalIsLive(s.honest))
		})
	}
}

// drawSettlementRecords returns the orders whose settlement a ledger has received or a holder proves, and the latter as trades.
func (s *schedule) drawSettlementRecords() (recorded map[receipt.OrderID]bool, trades []retirement.ProvenTrade) {
	recorded = map[receipt.OrderID]bool{}
	for _, received := range s.statements {
		if received.Kind == message.KindSettle || received.Kind == message.KindSettleNotice {
			recorded[received.OrderID] = true
		}
	}
	for _, order := range s.orders {
		if s.outcomes[order.id] == message.EventSettled && s.drawOneIn(3) {
			recorded[order.id], trades = true, append(trades, retirement.ProvenTrade{Name: order.id.String(), Request: order.request, InputStates: order.states})
		}
	}
	return recorded, trades
}

func (s *schedule) retireWithInterruptions(retired label.Set, trades []retirement.ProvenTrade) {
	const maxInterruptionCount = 3
	command, interruptionCount := s.newAuthority(), 0
	command.beforeCall = func(kind message.RequestKind) error {
		if s.drawOneIn(3) {
			s.runStep()
		}
		if kind != 0 && interruptionCount < maxInterruptionCount && s.drawOneIn(6) {
			interruptionCount++
			return errInterrupted
		}
		return nil
	}
	err := errInterrupted
	for errors.Is(err, errInterrupted) {
		_, err = command.retireLedgers(retired, trades...)
		if unapplied, found := errors.AsType[*retirement.UnappliedClaimsError](err); found {
			// The sample lacks some earlier trades. checkSettlementsHold still expects every claim that needs none.
			trades = slices.DeleteFunc(trades, func(trade retirement.ProvenTrade) bool { return slices.Contains(unapplied.Names, trade.Name) })
			err = errInterrupted
		}
	}
	s.requireNoError(err)
	clear(s.blocked)
}

// checkSettlementsHold checks the orders that the honest ledger 0 settled with inputs from other ledgers.
// A recorded one is not undone, and a confirmed one is undone for all its inputs or for none.
func (s *schedule) checkSettlementsHold(recorded map[receipt.OrderID]bool) {
	reclaimCounts := map[message.ReceiptVersion]int{}
	for _, block := range slices.Concat(slices.Collect(maps.Values(s.archives))...) {
		for _, encoded := range block.events {
			event, _ := message.ParseEvent(encoded)
			for _, input := range event.Inputs {
				if event.Kind == message.EventReclaimed {
					reclaimCounts[input.ReceiptVersion]++
				}
			}
		}
	}
	for _, drawn := range s.orders {
		order := &drawn.request.Order
		if s.outcomes[drawn.id] != message.EventSettled || order.Header.Destination != 0 || order.Sources().Contains(0) {
			continue
		}
		shareCount, undoneCount := 0, 0
		for _, state := range drawn.states {
			shareCount += state.Backing.Issuers().Subtract(label.NewSet(0)).Len()
			undoneCount += reclaimCounts[message.ReceiptVersion{ID: state.ID, Version: state.Version}]
		}
		if undoneCount > 0 && (recorded[drawn.id] || order.Header.Mode == receipt.ModeConfirmed && undoneCount != shareCount) {
			s.t.Errorf("order %v (recorded: %t) is undone for %d of %d shares", drawn.id, recorded[drawn.id], undoneCount, shareCount)
		}
	}
}

// TestPlantedRetirementBugs plants the mistakes of the first design, and others.
func TestPlantedRetirementBugs(t *testing.T) {
	const command, common, random = "../../clients/retirement/", "../../common/reclaim/", "TestRetirementInRandomSchedules"
	var bugs []planted.Bug
	for _, bug := range []struct{ name, test, file, old, new string }{
		{"messages_after_seal", "TestRetirementIgnoresSettleThatArrives", "ledger.go", "l.retired.Contains(batch.Sender)", "false"},
		{"settle_is_not_completed", random, command + "planner.go", "settles = append(settles, settle)", ""},
		{"partial_trade", "TestRetirementDoesNotHalfApply", command + "claims.go", "if !isPartial {", "if true || !isPartial {"},
		{"predictable_id", "TestRetirementIDCannot", common + "preimage.go", ", signature[:]))", "))"},
		{"removed_has_only_retired", "TestRetirementLabel", "reclaim.go", "l.knownLedgers.Subtract(label.NewSet(l.id))", "l.retired"},
		{"decision_waits_for_clock", random, "decision_pruning.go", " && !l.retired.Contains(source)", ""},
		{"holder_need_not_seal", "TestRetirementWaits", common + "preimage.go", "seals[producer].Contains(holder)", "!seals[producer].IsEmpty()"},
		{"digest_stays_registered", random, "reclaim.go", "l.unregisterDigest(preimage.digest[:])", ""},
		{"own_exports_are_missed", random, command + "reader.go", "a.awaitInputs(&record)", ""},
		{"concurrent_relay", "TestRetirementRescans", command + "scan.go", "return record.IsAuthorized", "return false"},
		{"old_settle_is_missed", "TestRetirementCompletes", command + "scan.go", "max(s.droppedHeight, highestHeight, found.requestHeight)", "min(0, highestHeight)"},
		{"seal_drops_states", "TestRetirementReturnsOutgoing", "seal.go", "l.keepSealedExport(receipt.OrderID(orderID))", ""},
		{"retired_ledger_settles", "TestRetiredLedgerSettlesNo", "export_check.go", "l.isRetired()", "false"},
		{"no_restore", "TestRetirementAppliesAClaimAfter", command + "refusals.go", "p.applyStatement(restore)", ""},
		{"applied_step_blocks_claim", "TestRetirementCompletesASwap", command + "claims.go", ".Union(trade.appliedAt)", ""},
		{"unapplied_claim_is_dropped", "TestRetirementStopsAtAClaim", command + "retirement.go", "len(r.report.UnappliedClaims) > 0", "false"},
		{"nothing_is_deferred", "TestRetirementKeepsMetal", command + "scan.go", " && s.selectDeferred(preimage).IsEmpty()", ""},
		{"pruning_is_fatal", "TestRetirementContinues", command + "reader.go", "return height <= s.heights.After", "return false"},
		{"one_id_per_digest", "TestRetirementIgnoresRejected", command + "reader.go", "range exports {", "range exports[:1] {"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: bug.name, File: bug.file, Old: bug.old, New: bug.new, ExpectedOutput: "--- FAIL: " + bug.test,
			TestArguments: []string{".", "-failfast", "-run", bug.test},
		})
	}
	planted.Run(t, bugs)
}

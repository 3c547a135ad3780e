package auditor

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var issuedState = prooftest.NewState(exporter, 1)

func newVersion(version uint64) receipt.State {
	state := issuedState
	state.Version = version
	return state
}

func (n *fakeNetwork) queueConflict(id receipt.ID) {
	observation := auditquery.Observation{Author: exporter, Kind: message.KindExport, Subject: proof.Subject{Receipt: id}}
	n.auditor.queueSuspect(suspect{Observation: observation, class: observationConflicting}, false)
}

func (n *fakeNetwork) exportTwice(state receipt.State) {
	n.moveReceipt(state, firstBuyer)
	n.moveReceipt(state, secondBuyer)
}

func TestDoubleExportBecomesEvidence(t *testing.T) {
	for name, prepareNetwork := range map[string]func(*fakeNetwork) error{
		"after_oversized_evidence": func(n *fakeNetwork) error {
			other := prooftest.NewState(exporter, 2)
			for _, to := range []label.LedgerID{firstBuyer, secondBuyer} {
				n.sendMessages(exporter, to, prooftest.NewLargeExport(other, to, message.MaxPayloadSize/2))
			}
			n.queueConflict(other.ID)
			return nil
		},
		"after_a_full_queue": func(n *fakeNetwork) error {
			for index := range byte(maxQueuedSuspects) {
				n.queueConflict(receipt.ID{2, index})
			}
			return nil
		},
		"beside_another_liar": func(n *fakeNetwork) error {
			n.exportTwice(prooftest.NewState(bystander, 1))
			return nil
		},
		"buyer_down_for_a_minute": func(n *fakeNetwork) error {
			n.unreachableUntil[secondBuyer] = time.Now().Add(time.Minute)
			return nil
		},
		"withheld_key_change": func(n *fakeNetwork) error { return n.ledgerKeyring.AddEpochChange(n.chains[exporter].ChangeKeys()) },
		"backdated_key_change": func(n *fakeNetwork) error {
			n.chains[exporter].AddEmptyBlocks(2)
			return n.auditorKeyring.AddEpochChange((&prooftest.Chain{Ledger: exporter}).ChangeKeys())
		},
	} {
		runWithFakeNetwork(t, name, func(t *testing.T, n *fakeNetwork) {
			if err := prepareNetwork(n); err != nil {
				t.Fatal(err)
			}
			n.exportTwice(issuedState)
			n.queueConflict(issuedState.ID)
			go n.auditor.investigateAuthor(t.Context(), exporter)
			time.Sleep(2 * time.Minute)
			synctest.Wait()
			if !n.accused.Contains(exporter) {
				t.Errorf("accused ledgers are %v, expected %d among them", n.accused, exporter)
			}
		})
	}
}

// addRoundTrips moves state to buyer and back count times.
func (n *fakeNetwork) addRoundTrips(state receipt.State, buyer label.LedgerID, count int) receipt.State {
	for range count {
		state = n.moveReceipt(n.moveReceipt(state, buyer), exporter)
	}
	return state
}

// expectChallenges compares the second versions of the committed challenges.
func (n *fakeNetwork) expectChallenges(t *testing.T, expected ...uint64) {
	t.Helper()
	time.Sleep(2 * time.Minute)
	synctest.Wait()
	var actual []uint64
	for _, submission := range n.challenges {
		actual = append(actual, submission.Challenge.Gap.SecondVersion)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("challenged versions are %v, expected %v", actual, expected)
	}
}

func TestNothingHidesAVersionGap(t *testing.T) {
	const secondVersion = 1000
	for name, hideGap := range map[string]func(n *fakeNetwork, first, second receipt.State){
		"decoy_exports": func(n *fakeNetwork, _, _ receipt.State) {
			n.sendMessages(exporter, firstBuyer, prooftest.NewDecoyExports(issuedState, bystander, firstBuyer, proof.MaxRelayStatements+1)...)
		},
		"answerable_gaps": func(n *fakeNetwork, _, second receipt.State) {
			n.unlisted.Add(exporter)
			n.addRoundTrips(n.moveReceipt(second, exporter), bystander, 20)
		},
		"decoy_returns": func(n *fakeNetwork, first, _ receipt.State) {
			n.unlisted.Add(exporter)
			n.sendMessages(firstBuyer, exporter, prooftest.NewTransfer(first, exporter).Export)
			for ; first.Version <= proof.MaxRelayStatements; first.Version++ {
				n.sendMessages(exporter, firstBuyer, prooftest.NewTransfer(first, exporter).Return)
			}
		},
		"oversized_export": func(n *fakeNetwork, _, _ receipt.State) {
			n.sendMessages(exporter, bystander, prooftest.NewLargeExport(newVersion(5), bystander, message.MaxPayloadSize))
		},
	} {
		runWithFakeNetwork(t, name, func(t *testing.T, n *fakeNetwork) {
			hideGap(n, n.moveReceipt(issuedState, firstBuyer), n.moveReceipt(newVersion(secondVersion), secondBuyer))
			n.auditor.investigateMoves(t.Context(), issuedState.ID)
			n.expectChallenges(t, secondVersion)
		})
	}
}

func TestUnreachableExporterIsChallengedOnlyWithAWitness(t *testing.T) {
	runWithFakeNetwork(t, "honest", func(t *testing.T, n *fakeNetwork) {
		n.addRoundTrips(issuedState, firstBuyer, 3)
		n.unreachableUntil[exporter] = time.Now().Add(time.Minute)
		for _, expected := range []bool{false, true} {
			if isFinished, _ := n.auditor.investigateMoves(t.Context(), issuedState.ID); isFinished != expected {
				t.Errorf("isFinished is %t, expected %t", isFinished, expected)
			}
			n.expectChallenges(t)
		}
	})
	runWithFakeNetwork(t, "dishonest", func(t *testing.T, n *fakeNetwork) {
		n.moveReceipt(n.moveReceipt(n.moveReceipt(issuedState, firstBuyer), bystander), firstBuyer)
		n.moveReceipt(newVersion(2), secondBuyer)
		n.unreachableUntil[exporter] = time.Now().Add(time.Hour)
		n.auditor.investigateMoves(t.Context(), issuedState.ID)
		n.expectChallenges(t, 2)
	})
}

func TestArrivalUnderUnknownKeysCausesNoChallenge(t *testing.T) {
	runWithFakeNetwork(t, "withheld_key_change", func(t *testing.T, n *fakeNetwork) {
		if err := n.ledgerKeyring.AddEpochChange(n.chains[firstBuyer].ChangeKeys()); err != nil {
			t.Fatal(err)
		}
		n.addRoundTrips(issuedState, firstBuyer, 3)
		n.auditor.investigateMoves(t.Context(), issuedState.ID)
		n.expectChallenges(t)
	})
}

func TestLaterChallengesDisplaceNoWaitingOne(t *testing.T) {
	runWithFakeNetwork(t, "open_challenge", func(t *testing.T, n *fakeNetwork) {
		for version := range uint64(7) {
			n.moveReceipt(newVersion(version), firstBuyer)
		}
		for _, hasOpenChallenge := range []bool{true, false, false} {
			n.mutex.Lock()
			n.hasOpenChallenge = hasOpenChallenge
			n.mutex.Unlock()
			n.auditor.investigateMoves(t.Context(), issuedState.ID)
			time.Sleep(4*maxChallengeInterval + time.Second)
		}
		n.expectChallenges(t, 6, 5, 4, 3, 2, 1)
	})
}

func TestExcuseRaisesAnAlarmOnlyWithAWitness(t *testing.T) {
	for name, hasSecondCopy := range map[string]bool{"one_copy": false, "two_copies": true} {
		runWithFakeNetwork(t, name, func(t *testing.T, n *fakeNetwork) {
			if first := n.moveReceipt(issuedState, firstBuyer); hasSecondCopy {
				n.moveReceipt(first, bystander)
			} else {
				n.moveReceipt(first, exporter)
			}
			n.moveReceipt(newVersion(2), secondBuyer)
			n.pruned.Add(exporter)
			n.auditor.investigateMoves(t.Context(), issuedState.ID)
			if hasAlarm := !n.auditor.alarms.addReceipt(issuedState.ID); hasAlarm != hasSecondCopy {
				t.Errorf("hasAlarm is %t, expected %t", hasAlarm, hasSecondCopy)
			}
		})
	}
}

func TestStalledReplicaDelaysNoInvestigation(t *testing.T) {
	const decoyCount = 20
	runWithFakeNetwork(t, "decoy_conflicts", func(t *testing.T, n *fakeNetwork) {
		n.stalled = label.NewSet(exporter, firstBuyer)
		for index := range byte(decoyCount) {
			n.queueConflict(receipt.ID{2, index})
		}
		n.exportTwice(issuedState)
		n.queueConflict(issuedState.ID)
		go n.auditor.investigateAuthor(t.Context(), exporter)
		time.Sleep((decoyCount + 1) * investigationInterval)
		synctest.Wait()
		if !n.accused.Contains(exporter) {
			t.Errorf("accused ledgers are %v, expected %d among them", n.accused, exporter)
		}
	})
}

package chaos

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/auditor"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const versionGapLiarCount = 3

// TestVersionGaps has one liar per lie, because an overdue challenge marks all receipts of its exporter.
func TestVersionGaps(t *testing.T) {
	cluster, s := startScriptWithLiars(t, proof.DefaultPolicies(), versionGapLiarCount)
	s.printProgress = t.Logf
	runScripts := func(firstLiar label.LedgerID, scripts ...func(*lieScript)) {
		var group errgroup.Group
		for index, runScript := range scripts {
			script := s
			script.liar = firstLiar + label.LedgerID(index)
			group.Go(func() error {
				runScript(&script)
				return script.err
			})
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	honest := s.runHonestTraffic()
	runScripts(s.liar, (*lieScript).runIssuerVersionGap, (*lieScript).runMovingCopy)
	liarName := s.Client.Manifest().DescribeLedger(s.liar)
	s.requireOutput(t, "DISPUTED: "+liarName, "evidence", "list")
	s.requireOutput(t, "labels name "+liarName+" are disputed", "status", "--min-age", "0s")

	var logs bytes.Buffer
	for _, status := range cluster.ListAuditors() {
		content, err := os.ReadFile(status.LogFile)
		if err != nil || status.PID == 0 {
			t.Fatalf("auditor %d has PID %d and log error %v", status.Index, status.PID, err)
		}
		logs.Write(content)
		if err := syscall.Kill(status.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	runScripts(s.liar+2, func(s *lieScript) { s.runGapBeforeAuditorStart(slog.New(slog.NewTextHandler(&logs, nil))) })

	s.waitForConfirmation(honest)
	if s.err != nil {
		t.Fatal(s.err)
	}
	t.Logf("auditor logs:\n%s", &logs)
	var challenged label.Set
	for _, match := range regexp.MustCompile(`challenging.*exporter\W+(\d)`).FindAllSubmatch(logs.Bytes(), -1) {
		challenged.Add(label.LedgerID(match[1][0] - '0'))
	}
	if challenged != cluster.dishonest {
		t.Errorf("the auditors challenged ledgers %v, expected %v", challenged, cluster.dishonest)
	}
	for liar := s.liar; liar < s.liar+2; liar++ {
		if !regexp.MustCompile(fmt.Sprintf(`holder of a receipt disputes its issuer.*exporter\W+%d`, liar)).Match(logs.Bytes()) {
			t.Errorf("no holder has saved a contradiction of ledger %d", liar)
		}
	}
}

// runHonestTraffic leaves the version gaps of a same-ledger transfer and of a refused order.
func (s *lieScript) runHonestTraffic() receipt.State {
	state, spent := s.issueReceipt(honestIssuer), s.issueReceipt(secondBuyer)
	for _, destination := range []label.LedgerID{firstBuyer, firstBuyer, honestIssuer, honestIssuer} {
		state = s.transferReceipt(state, destination).State
	}
	other := s.transferReceipt(spent, firstBuyer).State
	refused := s.signMerge(firstBuyer, state, spent)
	if s.err == nil {
		_, s.err = s.Client.Submit(s.ctx, refused)
	}
	restoredVersion := state.Version + 1
	s.waitForView(state, "restored", func(view *message.ReceiptView) bool {
		state = view.State
		return state.Version == restoredVersion
	})
	merged := s.submitUntilSaved(s.signMerge(secondBuyer, state, other)).State
	return s.transferReceipt(merged, firstBuyer).State
}

func (s *lieScript) signMerge(destination label.LedgerID, states ...receipt.State) *client.Request {
	if s.err != nil {
		return nil
	}
	order, err := s.Client.BuildMerge(states, destination, s.Owner.PublicKey(), lieOptions)
	s.err = err
	if err == nil {
		order.Sign(s.Owner)
	}
	return order
}

// runMovingCopy merges the real receipt, and moves a copy with a far higher version until it is disputed.
func (s *lieScript) runMovingCopy() {
	spent := s.issueReceipt(s.liar)
	merged := s.submitUntilSaved(s.signMerge(firstBuyer, spent, s.issueReceipt(firstBuyer))).State
	spent.Version += 1 << 60
	moving := message.ReceiptView{State: s.forgeConfirmedTransfer(spent, secondBuyer)}
	for s.err == nil && moving.Label.DisputedBy.IsEmpty() {
		order := s.signTransfer(moving.State, honestIssuer+secondBuyer-moving.State.Controller)
		moving = s.submitUntilSaved(s.forgeConfirm(order))
	}
	s.waitForOverdueChallenge(moving.State)
	s.waitForOverdueChallenge(merged)
}

// runGapBeforeAuditorStart exports the higher version first, and consumes both copies before an auditor runs.
func (s *lieScript) runGapBeforeAuditorStart(logger *slog.Logger) {
	issued := s.issueReceipt(s.liar)
	forged := issued
	forged.Version++
	secondParts := s.splitCopy(s.forgeConfirmedTransfer(forged, secondBuyer), lieOptions)
	firstParts := s.splitCopy(s.transferReceipt(issued, firstBuyer).State, lieOptions)

	ctx, cancel := context.WithCancel(s.ctx)
	var started errgroup.Group
	registry := prometheus.NewRegistry()
	started.Go(func() error { return auditor.Run(ctx, s.Client, auditor.DefaultOptions(), logger, registry) })
	s.waitForOverdueChallenge(firstParts...)
	s.waitForOverdueChallenge(secondParts...)
	cancel()
	if err := started.Wait(); err != nil {
		s.err = fmt.Errorf("auditor: %w", err)
	}
	// The archives hold one gap of each liar. A further investigation would be one of honest traffic.
	count := readMetric(registry, "tessera_auditor_broken_paths_total")
	if s.err == nil && count != versionGapLiarCount {
		s.err = fmt.Errorf("the auditor investigated %v paths, expected %d", count, versionGapLiarCount)
	}
}

// readMetric returns 0 if registry has no such counter or gauge.
func readMetric(registry *prometheus.Registry, name string) float64 {
	families, _ := registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}

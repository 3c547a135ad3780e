package chaos

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/clients/auditor"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
)

func TestRestartedAuditorFindsIssuerDoubleSpend(t *testing.T) {
	cluster, s := startScript(t)
	spent := s.issueReceipt(s.liar)
	firstCopy := s.transferReceipt(spent, firstBuyer).State
	killAuditors(t, cluster)
	// Each issuance takes a block, so the first Export ends up more than a page in the past.
	for range auditquery.MaxPageBlocks + 8 {
		s.issueReceipt(firstBuyer)
	}
	secondCopy := s.forgeTransfer(s.signTransfer(spent, secondBuyer))
	if s.err != nil {
		t.Fatal(s.err)
	}

	ctx, cancel := context.WithCancel(s.ctx)
	var restarted errgroup.Group
	restarted.Go(func() error {
		return auditor.Run(ctx, s.Client, auditor.DefaultOptions(), slog.New(slog.NewTextHandler(t.Output(), nil)), nil)
	})
	s.waitForTaint(firstCopy)
	s.waitForTaint(secondCopy)
	cancel()
	if err := restarted.Wait(); err != nil || s.err != nil {
		t.Fatalf("auditor error is %v and script error is %v, expected none", err, s.err)
	}
}

func killAuditors(t *testing.T, cluster *Cluster) {
	for _, status := range cluster.ListAuditors() {
		if status.PID == 0 {
			t.Fatalf("auditor %d is not running", status.Index)
		}
		if err := syscall.Kill(status.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
}

// The second auditor reads no archive, so only the checkpoint of the first has the first Export.
func TestAuditorContinuesFromItsCheckpoint(t *testing.T) {
	cluster, s := startScript(t)
	killAuditors(t, cluster)
	options := auditor.DefaultOptions()
	options.StateDirectory = t.TempDir()
	// runAuditor calls act once the auditor follows buyer.
	runAuditor := func(buyer label.LedgerID, act func()) {
		ctx, cancel := context.WithCancel(s.ctx)
		var running errgroup.Group
		registry := prometheus.NewRegistry()
		running.Go(func() error {
			return auditor.Run(ctx, s.Client, options, slog.New(slog.NewTextHandler(t.Output(), nil)), registry)
		})
		// Each transfer has an Export and a Settle, so a higher count includes an Export that buyer received.
		for count := 0; s.err == nil && readMetric(registry, "tessera_auditor_claims_total") <= float64(count+2); count++ {
			s.transferReceipt(s.issueReceipt(s.liar), buyer)
		}
		act()
		for s.ctx.Err() == nil && readMetric(registry, "tessera_auditor_backfill_blocks") > 0 {
			time.Sleep(50 * time.Millisecond)
		}
		cancel()
		s.err = errors.Join(s.err, running.Wait())
	}
	spent := s.issueReceipt(s.liar)
	firstCopy := s.transferReceipt(spent, firstBuyer).State
	runAuditor(firstBuyer, func() {})
	options.HistoryBlocks = 0
	runAuditor(secondBuyer, func() {
		s.waitForTaint(s.forgeTransfer(s.signTransfer(spent, secondBuyer)))
		s.waitForTaint(firstCopy)
	})
	if s.err != nil {
		t.Fatal(s.err)
	}
}

package chaos

import (
	"context"
	"log/slog"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/clients/auditor"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
)

func TestRestartedAuditorFindsIssuerDoubleSpend(t *testing.T) {
	cluster, s := startScript(t)
	spent := s.issueReceipt(s.liar)
	firstCopy := s.transferReceipt(spent, firstBuyer).State
	for _, status := range cluster.ListAuditors() {
		if status.PID == 0 {
			t.Fatalf("auditor %d is not running", status.Index)
		}
		if err := syscall.Kill(status.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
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

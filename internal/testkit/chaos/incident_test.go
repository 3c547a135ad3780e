package chaos

import (
	"context"
	"crypto/ed25519"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// startScript starts three honest ledgers and one that can lie.
func startScript(t *testing.T) (*Cluster, lieScript) {
	return startScriptWithLiars(t, proof.Policies{}, 1)
}

// startScriptWithLiars returns the script of the first liar, which has recoveryTimeout per liar.
func startScriptWithLiars(t *testing.T, policies proof.Policies, liarCount int) (*Cluster, lieScript) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	t.Parallel()
	const liar = minHonestLedgerCount
	liars := label.NewRangeSet(liar + liarCount).Members()[liar:]
	cluster, err := StartCluster(t.Context(), t.TempDir(), devnet.Options{LedgerCount: liar + liarCount, Policies: policies}, liars...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	sdk, err := client.Open(cluster.Directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sdk.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(liarCount)*recoveryTimeout)
	t.Cleanup(cancel)
	owner := client.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return cluster, lieScript{Driver: driver.Driver{Client: sdk, Owner: owner, ProfileDirectory: cluster.Directory}, ctx: ctx, liar: liar}
}

// The liar never held the receipt, so no two of its statements conflict.
func TestAuditorRaisesAlarmForReceiptThatIsLiveTwice(t *testing.T) {
	cluster, s := startScript(t)
	issued := s.issueReceipt(honestIssuer)
	s.transferReceipt(issued, firstBuyer)
	issued.Controller = s.liar
	s.forgeTransfer(s.signTransfer(issued, secondBuyer))
	waitForAlarms(t, cluster, &s, issued.ID)
}

// The two Exports have different versions, so neither claim is suspect.
func TestAuditorRaisesAlarmForIssuerCopyAtUnreachedVersion(t *testing.T) {
	cluster, s := startScript(t)
	issued := s.issueReceipt(s.liar)
	s.transferReceipt(issued, firstBuyer)
	issued.Version += 1000
	s.forgeTransfer(s.signTransfer(issued, secondBuyer))
	waitForAlarms(t, cluster, &s, issued.ID)
}

func waitForAlarms(t *testing.T, cluster *Cluster, s *lieScript, id receipt.ID) {
	t.Helper()
	alarm := regexp.MustCompile("alarm: .*" + id.String())
	for _, auditor := range cluster.ListAuditors() {
		var content []byte
		for s.err == nil && !alarm.Match(content) {
			content, s.err = os.ReadFile(auditor.LogFile)
			if s.err == nil {
				s.err = sleepFor(s.ctx, recoveryPollInterval)
			}
		}
		if s.err != nil {
			t.Fatalf("auditor %d logged %q, expected %q: %v", auditor.Index, content, alarm, s.err)
		}
	}
}

func TestExposureListsEachMovingReceiptOnce(t *testing.T) {
	const receiptCount, scanCount = 200, 30
	cluster, s := startScript(t)
	if _, err := cluster.InjectFault(s.ctx, Fault{Kind: LyingReplica, Target: "*/3", Behavior: "stale-reads"}); err != nil {
		t.Fatal(err)
	}
	var issuers sync.WaitGroup
	var traders errgroup.Group
	var isStopped atomic.Bool
	issuers.Add(receiptCount)
	for index := range receiptCount {
		trader := s
		traders.Go(func() error {
			state := trader.issueReceipt(honestIssuer)
			for issuers.Done(); trader.err == nil && !isStopped.Load(); {
				state = trader.transferReceipt(state, (state.Controller+label.LedgerID(1+index%2))%minHonestLedgerCount).State
			}
			return trader.err
		})
	}
	issuers.Wait()
	for range scanCount {
		exposure := incident.MeasureExposure(s.ctx, s.Client, honestIssuer)
		listedCount := len(exposure.Receipts)
		distinct := slices.CompactFunc(exposure.Receipts, func(a, b incident.ExposedReceipt) bool { return a.ID == b.ID })
		if listedCount != receiptCount || len(distinct) != receiptCount {
			t.Errorf("exposure has %d receipts with %d IDs and failures %v, expected %d", listedCount, len(distinct), exposure.Failures, receiptCount)
		}
	}
	isStopped.Store(true)
	if err := traders.Wait(); err != nil {
		t.Error(err)
	}
}

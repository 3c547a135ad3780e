package e2e

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// addHistory adds about 100 KB to ledger 0 with each step, and one receipt.
func (m *statementModel) addHistory(isDone func() bool) {
	warrants := m.buildIssue(0, 800).Warrants
	waitUntilWithTimeout(m.t, 4*waitTimeout, func() error {
		for range 8 {
			warrants[0].Number = rand.Text()
			_, err := m.getDriver().SubmitAsOperator(newContext(m.t), m.sdk.BuildIssue(0, warrants, client.Options{Lifetime: waitTimeout}))
			requireNoError(m.t, err)
		}
		if !isDone() {
			return errors.New("expected more history")
		}
		return nil
	})
}

// tradeDuring keeps orders in transit while run takes checkpoints.
func (m *statementModel) tradeDuring(run func()) {
	var traders sync.WaitGroup
	var isDone atomic.Bool
	defer traders.Wait()
	defer isDone.Store(true)
	for seed := range uint64(3) {
		traders.Go(func() {
			for random := mathrand.New(mathrand.NewPCG(seed, 0)); !isDone.Load(); {
				m.tradeReceipt(random)
			}
		})
	}
	run()
}

func listCheckpointFiles(t *testing.T, network *devnet.Network, index uint8, directoryName string) (paths []string) {
	config, err := network.LoadConfig(proof.ReplicaID{Index: index})
	requireNoError(t, err)
	_ = filepath.WalkDir(filepath.Join(config.DataDirectory, "statements"), func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(filepath.Dir(path)) == directoryName {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestStatementsEqualReplay(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	model := newStatementModel(user, 3)
	model.tradeDuring(func() {
		model.addHistory(func() bool { return len(listCheckpointFiles(t, network, 1, "checkpoints")) >= 2 })
	})
	model.requireReplays(16)
	requireDeepEqual(t, "current stock", model.readStock(time.Time{}), sumStock(model.replayTrace(receipt.Never)))

	// Replica 1, with damaged checkpoints, and replica 3, without any, must answer as the others do.
	for _, path := range listCheckpointFiles(t, network, 1, "checkpoint-parts") {
		requireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	for _, path := range listCheckpointFiles(t, network, 3, "checkpoints") {
		requireNoError(t, os.Remove(path))
	}
	height := network.GetStatus(newContext(t))[0].Height
	for _, signer := range model.signers {
		query, err := json.Marshal(api.StatementQuery{OwnerAccess: api.OwnerAccess{Owner: signer.PublicKey()}, Height: height})
		requireNoError(t, err)
		for _, kind := range []string{api.QueryPastHoldings, api.QueryStock} {
			var answers [proof.ReplicaCount]string
			for index := range answers {
				waitUntil(t, func() error {
					answer, err := model.sdk.QueryReplica(newContext(t), proof.ReplicaID{Index: uint8(index)}, kind, query)
					answers[index] = string(answer)
					return err
				})
				requireDeepEqual(t, fmt.Sprint(kind, " of replica ", index), answers[index], answers[0])
			}
		}
	}
	if (&bucketNetwork{owner: model.owner, Network: network}).countLogLines(1, "skipping a damaged checkpoint") == 0 {
		t.Fatal("replica 1 has read no damaged checkpoint")
	}
}

func TestStatementsFromObjectStorage(t *testing.T) {
	t.Parallel()
	objects := s3test.NewStorage(t)
	user, network := startDevnet(t, "--ledgers", "2", "--archive-url", objects.URL, "--retention-size", localArchiveSize)
	model := newStatementModel(user, 2)
	n := &bucketNetwork{owner: model.owner, Network: network, objects: objects}
	model.tradeDuring(func() { model.addHistory(func() bool { return len(n.listObjects(0, "checkpoints/")) >= 2 }) })
	n.evictSamples()
	n.wipeReplica(0)
	model.requireReplays(6)
	if objects.Server == nil {
		return
	}
	prefix := "/ledger-0-"
	objects.Proxy.SetFault(func(response http.ResponseWriter, request *http.Request) bool {
		isRefused := strings.Contains(request.URL.Path+request.URL.Query().Get("prefix"), prefix)
		if isRefused {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		return isRefused
	})
	result := user.requireExitCode(1, "stock", "--as-of", model.trace[0].blockTime.String(), "--timeout", "15s")
	requireContains(t, result.stderr, model.sdk.Manifest().DescribeLedger(0)+" is missing (unavailable)")
}

func TestStatementsOfPrunedLedger(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2", "--retention-size", localArchiveSize)
	model := newStatementModel(user, 2)
	model.issueTraced(1, 0)
	model.tradeReceipt(mathrand.New(mathrand.NewPCG(1, 0)))
	model.issueReceipts(0, 1000) // With this many receipts, checkpoints are further apart than the archive is long.
	model.issueReceipts(0, 1000)
	asOf := time.Now()
	(&bucketNetwork{owner: model.owner, Network: network}).evictSamples()
	statement, err := model.sdk.GetStock(newContext(t), asOf)
	requireNoError(t, err)
	requireMissing(t, statement.StatementScope, 0, client.MissingPruned)
	requireDeepEqual(t, "current stock", model.readStock(time.Time{}), sumStock(model.replayTrace(receipt.Never)))
	model.requireReplay(receipt.NewTimestamp(time.Now())) // Only the new checkpoint has these receipts.
}

func requireMissing(t *testing.T, scope client.StatementScope, ledger label.LedgerID, reason client.MissingReason) {
	t.Helper()
	if len(scope.Missing) != 1 || scope.Missing[0].Ledger != ledger || scope.Missing[0].Reason != reason {
		t.Fatalf("missing ledgers are %+v, expected ledger %d as %s", scope.Missing, ledger, reason)
	}
}

func TestStatementsWithSkewedClocks(t *testing.T) {
	t.Parallel()
	const clockLead = 2 * time.Second
	user, network := startDevnet(t, "--ledgers", "3")
	killLedger(t, network, 0)
	configs, stop := runLedgerWithClock(t, network, clockLead)
	user.waitForLedger(0)
	model := newStatementModel(user, 3)
	state := model.issueTraced(1, 0)
	for step := range 9 {
		state = model.sellTraced(state, label.LedgerID(step%3), (step+1)%3)
	}
	if !slices.ContainsFunc(model.trace, func(traced tracedOrder) bool { return traced.blockTime > model.trace[len(model.trace)-1].blockTime }) {
		t.Fatal("no order has a later time than its successor")
	}
	time.Sleep(clockLead)
	for _, traced := range model.trace[1:] {
		for _, asOf := range []receipt.Timestamp{traced.blockTime - 1, traced.blockTime} {
			requireDeepEqual(t, fmt.Sprint("receipt count at ", asOf), len(model.readAllHoldings(asOf.Time())), 1)
		}
	}
	model.requireReplay(receipt.NewTimestamp(time.Now()))

	stop()
	runReplicasWithClock(t, configs, -time.Minute)
	user.waitForLedger(0)
	time.Sleep(clockLead)
	statement, err := model.sdk.GetStock(newContext(t), time.Now())
	requireNoError(t, err)
	requireMissing(t, statement.StatementScope, 0, client.MissingNotCommitted)
}

func TestStatementsAcrossRefusalAndRetirement(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	model := newStatementModel(user, 3)
	seller := model.owner
	seller.signer = model.signers[0]
	holder := client.Owner{PublicKey: seller.signer.PublicKey()}
	stranded := model.sellTraced(model.issueTraced(0, 1), 2, 0)
	refused, exported := model.issueTraced(0, 0), model.issueTraced(1, 0)

	killLedger(t, network, 2)
	request, err := model.sdk.BuildTransfer([]receipt.State{refused}, 2, model.signers[1].PublicKey(), client.Options{Lifetime: 3 * time.Second})
	requireNoError(t, err)
	request.Sign(seller.signer)
	request.AllowUnavailable = true
	model.sdk.SubmitAsync(t.Context(), request, func(client.Outcome, error) {})
	seller.waitForStatus(0, refused.ID, message.StatusOutgoing)
	inTransitAt := time.Now()
	statement, err := model.sdk.GetHoldingsStatement(newContext(t), holder, label.NewRangeSet(3), inTransitAt)
	requireNoError(t, err)
	requireMissing(t, statement.StatementScope, 2, client.MissingUnavailable)
	requireDeepEqual(t, "receipt count without ledger 2", len(statement.Holdings), 2)
	requireNoError(t, network.Start(newContext(t)))
	seller.waitForStatus(0, refused.ID, message.StatusActive)
	model.requireReplay(receipt.NewTimestamp(inTransitAt))
	requireDeepEqual(t, "version after the refusal", model.readAllHoldings(time.Time{})[refused.ID].Version, refused.Version+1)

	killLedger(t, network, 2)
	seller.exportReceipt(exported, 2)
	user.runCommand("ledger", "retire", "2", "--reason", "test", "--yes")
	live := model.readAllHoldings(time.Now())
	if _, isListed := live[stranded.ID]; isListed || len(live) != 3 {
		t.Fatalf("the holdings after the retirement are %+v, expected one receipt and two replacements", live)
	}
	requireDeepEqual(t, "holdings after the retirement", sumStock(live), sumStock(model.replayTrace(receipt.Never)))
	requireDeepEqual(t, "stock after the retirement", model.readStock(time.Now()), sumStock(live))
	statement, err = model.sdk.GetHoldingsStatement(newContext(t), holder, label.NewRangeSet(2), inTransitAt)
	requireNoError(t, err)
	requireMissing(t, statement.StatementScope, 2, client.MissingRetired)
}

func TestStatementCommands(t *testing.T) {
	t.Parallel()
	p, network := startTermsNetwork(t)
	var issued display.Outcome
	p.devnet.runJSONCommand(&issued, "issue", "--ledger", "0", "--owner", p.addresses["seller"], "--kind", tradedKind, "--quantity", "2t", "--warrant", "W-1")
	id := issued.Receipts[0].ID.String()
	p.pledgeToBank(id)
	asOf := time.Now().UTC().Format(time.RFC3339Nano)
	p.bank.runCommand("transfer", id, "--to-ledger", "1", "--to-owner", p.addresses["buyer"])

	requireContains(t, p.seller.runCommand("holdings", "--owner", "seller", "--as-of", asOf), "LOCKED to "+p.addresses["bank"])
	requireContains(t, p.bank.runCommand("holdings", "--holder", "bank", "--as-of", asOf), id)
	requireContains(t, p.buyer.runCommand("holdings", "--owner", "buyer", "--as-of", asOf), "Receipts: 0")
	requireContains(t, p.buyer.runCommand("holdings", "--owner", "buyer", "--format", "csv"), id+",2,'=tin/A,2000000000,mg,,"+p.addresses["buyer"]+",ACTIVE,")
	var stock struct{ Rows []display.StockRow }
	p.devnet.runJSONCommand(&stock, "stock", "--as-of", asOf)
	requireDeepEqual(t, "rows", stock.Rows, []display.StockRow{{Kind: tradedKind, Quantity: "2000000000", Locked: "2000000000", Frozen: "0"}})
	requireContains(t, p.devnet.runCommand("stock", "--format", "csv"), "0,'=tin/A,2000000000,0,0,")
	requireDeepEqual(t, "stock before the first block", p.devnet.runCommand("stock", "--format", "csv", "--as-of", "2001-01-01T00:00:00+02:00"),
		"issuer,kind,quantity,locked,frozen,unit,amount,operator,missing")

	requireContains(t, p.buyer.requireExitCode(1, "holdings", "--owner", p.addresses["seller"], "--as-of", asOf).stderr, "permission denied")
	requireContains(t, p.buyer.requireExitCode(1, "stock").stderr, "permission denied")
	requireContains(t, p.devnet.requireExitCode(1, "stock", "--as-of", "2999-01-01T00:00:00Z").stderr, "not in the future")
	for _, flags := range [][]string{{"--as-of", "yesterday"}, {"--as-of", ""}, {"--as-of", "0001-01-01T00:00:00Z"}, {"--format", "xml"}, {"--format", "csv", "--json"}} {
		p.devnet.requireExitCode(2, append([]string{"stock"}, flags...)...)
	}

	killLedger(t, network, 2)
	result := p.devnet.requireExitCode(1, "stock", "--format", "csv", "--as-of", asOf)
	requireContains(t, result.stderr, "is missing (unavailable)")
	requireContains(t, result.stdout, "0,'=tin/A,2000000000,2000000000,0,")
	requireContains(t, result.stdout, ",unavailable")
}

// The blocks of earlier releases have neither checkpoints nor the quantities of redemptions.
func TestStatementsOfReleasedNetworks(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/releases/*/profile.tar.gz")
	if len(paths) == 0 {
		t.Fatalf("no fixture in testdata/releases: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			beforeUpgrade := time.Now().UTC().Format(time.RFC3339Nano)
			user := startReleasedNetwork(t, path)
			var stock display.Stock
			var reconciliation struct {
				Balances []struct {
					Issuer            label.LedgerID
					Kind, Outstanding string
					OutstandingAmount string `json:"outstanding_amount"`
				}
			}
			user.runJSONCommand(&stock, "stock", "--as-of", beforeUpgrade)
			user.runJSONCommand(&reconciliation, "reconcile")
			var held []display.Receipt
			for _, name := range []string{"alice", "bob"} {
				var past, current struct{ Receipts []display.Receipt }
				user.runJSONCommand(&past, "holdings", "--owner", name, "--as-of", beforeUpgrade)
				user.runJSONCommand(&current, "holdings", "--owner", name)
				requireDeepEqual(t, "holdings of "+name, listReceiptIDs(past.Receipts), listReceiptIDs(current.Receipts))
				held = append(held, current.Receipts...)
			}
			var expected []display.StockRow
			for _, balance := range reconciliation.Balances {
				if balance.Outstanding == "0" {
					continue
				}
				row := display.StockRow{Issuer: balance.Issuer, Kind: balance.Kind, Quantity: balance.Outstanding, Amount: balance.OutstandingAmount}
				row.Locked, row.Frozen = sumLockedAndFrozen(held, row.Issuer, row.Kind)
				if row.Amount != "" { // The fixtures' cash has two decimals, and neither a lock nor a freeze.
					row.LockedAmount, row.FrozenAmount = "0.00", "0.00"
				}
				expected = append(expected, row)
			}
			requireDeepEqual(t, "stock", stock.Rows, expected)
			if len(held) == 0 || len(expected) == 0 {
				t.Fatalf("the fixture has %d receipts and %d balances, expected some of both", len(held), len(expected))
			}
		})
	}
}

// sumLockedAndFrozen returns those two quantities of issuer's kind in receipts, in the form of a display.StockRow.
func sumLockedAndFrozen(receipts []display.Receipt, issuer label.LedgerID, kind string) (locked, frozen string) {
	var lockedSum, frozenSum uint64
	for _, held := range receipts {
		for _, share := range held.Backing {
			if share.Issuer != issuer || held.Kind != kind {
				continue
			}
			if held.Lock != nil {
				lockedSum += share.Quantity
			}
			if held.Freeze != nil {
				frozenSum += share.Quantity
			}
		}
	}
	return fmt.Sprint(lockedSum), fmt.Sprint(frozenSum)
}

// The statement has several pages and two windows, and only a checkpoint of several parts has its receipts.
func TestStatementOfLargeOwner(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2", "--retention-size", localArchiveSize)
	holder, isIssued := user.newOwner(), map[string]bool{}
	for range 270 {
		for _, view := range holder.issueReceipts(0, 1000) {
			isIssued[view.State.ID.String()] = true
		}
	}
	(&bucketNetwork{owner: user.newOwner(), Network: network}).evictSamples()
	waitUntil(t, func() error { // This makes each replica take a checkpoint.
		for index := range uint8(proof.ReplicaCount) {
			query := fmt.Appendf(nil, `{"height":%d}`, network.GetStatus(newContext(t))[0].Height)
			if _, err := holder.sdk.QueryReplica(newContext(t), proof.ReplicaID{Index: index}, api.QueryStock, query); err != nil {
				return err
			}
		}
		return nil
	})
	if paths := listCheckpointFiles(t, network, 0, "checkpoint-parts"); !slices.ContainsFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".1") }) {
		t.Fatalf("the checkpoints have the parts %q, expected several of one", paths)
	}
	path := fmt.Sprintf("/v1/owners/%s/holdings?format=csv", receipt.PublicKey(holder.signer.PublicKey()).Address())
	rows := strings.Split(strings.TrimSpace(user.startGatewayProcess().sendRequest(t, path, "")), "\n")[1:]
	requireDeepEqual(t, "row count", len(rows), len(isIssued))
	for _, row := range rows {
		id, _, _ := strings.Cut(strings.TrimPrefix(row, "'"), ",")
		delete(isIssued, id)
	}
	requireDeepEqual(t, "count of unlisted receipts", len(isIssued), 0)
}

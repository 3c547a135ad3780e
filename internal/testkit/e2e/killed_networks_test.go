package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

var upgradedProfile = flag.String("upgraded-profile", "", "profile of a running devnet that TestKilledNetworks checks instead of the fixtures")

// loadedLedgerCount is the number of ledgers that scripts/kill_under_load.sh uses.
const loadedLedgerCount = 3

// TestKilledNetworks starts the devnets of released versions that scripts/kill_under_load.sh
// has left. They must keep each saved order, and finish each open one as a whole.
func TestKilledNetworks(t *testing.T) {
	t.Parallel()
	if *upgradedProfile != "" {
		checkOpenOrdersFinish(profile{t, *upgradedProfile})
		return
	}
	paths, err := filepath.Glob("testdata/killed_networks/*")
	if len(paths) == 0 {
		t.Fatalf("no fixture in testdata/killed_networks: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			user, network := prepareReleasedNetwork(t, path)
			requireNoError(t, network.Start(newContext(t)))
			checkSearchDuringOutage(user, network, checkOpenOrdersFinish(user))
		})
	}
}

// checkOpenOrdersFinish completes the profile's history with outcomes and final reads, and checks it. It returns the IDs in it.
func checkOpenOrdersFinish(user profile) []receipt.ID {
	t, sdk := user.t, user.openClient()
	waitUntil(t, func() error { return checkBacklogsEmpty(t, sdk) })
	openOrders, ids := readKilledHistory(t, user.joinPath("history.jsonl"))
	file, err := os.Create(user.joinPath("final.jsonl"))
	requireNoError(t, err)
	defer file.Close()
	history, counts := calllog.NewWriter(file), map[client.Status]int{}
	for _, record := range openOrders {
		var outcome client.Outcome
		waitUntil(t, func() (err error) {
			outcome, err = sdk.GetOutcome(newContext(t), record.OrderID)
			if err == nil && outcome.Status == client.Pending {
				err = fmt.Errorf("order %v is PENDING: %w", record.OrderID, outcome.Cause)
			}
			return err
		})
		counts[outcome.Status]++
		history.WriteRecord(completeOrderRecord(record, &outcome))
		for _, output := range outcome.Receipts {
			ids[output.State.ID] = true
		}
	}
	t.Logf("the open orders have the outcomes %v", counts)
	if counts[client.Refused] == 0 {
		t.Error("no open order was refused")
	}
	for ledger := range label.LedgerID(loadedLedgerCount) {
		for chunk := range slices.Chunk(slices.Collect(maps.Keys(ids)), message.MaxReceiptIDs) {
			history.WriteRecord(readFinalState(t, sdk, ledger, chunk))
		}
	}
	requireNoError(t, history.Flush())
	t.Log(user.runCommand("check", "history.jsonl", "final.jsonl"))
	user.runCommand("reconcile")
	return slices.Collect(maps.Keys(ids))
}

func checkBacklogsEmpty(t *testing.T, sdk *client.Client) error {
	for ledger := range label.LedgerID(loadedLedgerCount) {
		var backlog api.BacklogResult
		err := sdk.Query(newContext(t), ledger, api.QueryBacklog, nil, func(answer []byte) error { return json.Unmarshal(answer, &backlog) })
		if err != nil {
			return err
		}
		hasUnacknowledged := slices.ContainsFunc(backlog.Channels, func(channel api.ChannelBacklog) bool { return channel.BatchCount > 0 })
		if backlog.OpenOrderCount+backlog.ParkedStepCount > 0 || hasUnacknowledged {
			return fmt.Errorf("ledger %d has the backlog %+v", ledger, backlog)
		}
	}
	return nil
}

// readKilledHistory returns the orders without an outcome, and the IDs of all receipts.
func readKilledHistory(t *testing.T, path string) (openOrders []*calllog.Record, ids map[receipt.ID]bool) {
	file, err := os.Open(path)
	requireNoError(t, err)
	defer file.Close()
	ids = map[receipt.ID]bool{}
	requireNoError(t, calllog.ReadRecords(file, func(_ int, record *calllog.Record) {
		if record.Type == calllog.TypeOrder && record.Outcome == calllog.Pending {
			openOrders = append(openOrders, record)
		}
		receipts := record.Receipts
		for _, item := range record.Items {
			receipts = append(receipts, item.Outputs...)
		}
		for _, created := range receipts {
			ids[created.ID] = true
		}
	}))
	return openOrders, ids
}

func completeOrderRecord(record *calllog.Record, outcome *client.Outcome) *calllog.Record {
	record.End, record.Outcome = receipt.NewTimestamp(time.Now()), outcome.Status.String()
	if outcome.Status == client.Refused {
		record.Reason = outcome.Reason.String()
		return record
	}
	outputs := outcome.Receipts
	for index := range record.Items {
		item := &record.Items[index]
		for range item.Owners {
			item.Outputs, outputs = append(item.Outputs, calllog.NewReceipt(&outputs[0])), outputs[1:]
		}
	}
	return record
}

// readFinalState waits until each live receipt is ACTIVE and confirmed, and fails for a disputed one.
func readFinalState(t *testing.T, sdk *client.Client, ledger label.LedgerID, ids []receipt.ID) (record *calllog.Record) {
	waitUntil(t, func() error {
		start := receipt.NewTimestamp(time.Now())
		views, err := sdk.Read(newContext(t), ledger, ids...)
		for _, view := range views {
			if view.Status.IsLive() && (view.Status != message.StatusActive || !view.Confirmed || !view.Label.DisputedBy.IsEmpty()) {
				return fmt.Errorf("ledger %d has the receipt %+v, expected it spendable", ledger, view)
			}
		}
		record = calllog.NewReadRecord(start, receipt.NewTimestamp(time.Now()), ledger, views...)
		record.Final = true
		return err
	})
	return record
}

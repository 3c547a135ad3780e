package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// measureStatements restarts all replicas before each statement, which empties their caches. It fails if one differs from the trace.
func measureStatements(ctx context.Context) error {
	var network preparedNetwork
	encoded, err := os.ReadFile(joinPath("prepared.json"))
	if err := errors.Join(err, json.Unmarshal(encoded, &network)); err != nil {
		return err
	}
	for _, name := range append(slices.Sorted(maps.Keys(ownerNumbers)), "stock") {
		if !strings.Contains(name, *caseFilter) {
			continue
		}
		var milliseconds, requestCounts []int64
		for _, expected := range network.Samples {
			if err := errors.Join(restartWithoutIndex(), ctx.Err()); err != nil {
				return err
			}
			time.Sleep(time.Second)
			network.takeRequestCount()
			duration, err := network.timeStatement(ctx, name, &expected)
			if err != nil {
				return fmt.Errorf("%s at %v: %w", name, expected.Time, err)
			}
			milliseconds, requestCounts = append(milliseconds, duration.Milliseconds()), append(requestCounts, network.takeRequestCount())
		}
		fmt.Printf("%s: %d receipts, median %d ms of %v, requests %v\n", name, len(network.Samples[sampleCount/2].Holdings[name]),
			slices.Sorted(slices.Values(milliseconds))[sampleCount/2], milliseconds, requestCounts)
	}
	return nil
}

func restartWithoutIndex() error {
	err := newCommand("devnet down").Run()
	runs, _ := filepath.Glob(joinPath("profile/data/*/archive/*.postings")) // The pattern is valid.
	for _, path := range runs {
		err = errors.Join(err, os.Remove(path))
	}
	return errors.Join(err, newCommand("devnet up --detach").Run())
}

// takeRequestCount returns the bucket's requests since the last call, or -1.
func (n *preparedNetwork) takeRequestCount() int64 {
	count := int64(-1)
	if response, err := http.Get(n.RequestCountURL); err == nil {
		_, _ = fmt.Fscan(response.Body, &count)
		_ = response.Body.Close()
	}
	return count
}

// timeStatement includes the connections of a new client.
func (n *preparedNetwork) timeStatement(ctx context.Context, name string, expected *sample) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	sdk, err := client.Open(joinPath("profile"))
	if err != nil {
		return 0, err
	}
	defer sdk.Close()
	start := time.Now()
	if name == "stock" {
		stock, err := sdk.GetStock(ctx, expected.Time)
		duration, grams := time.Since(start), map[int]uint64{}
		for _, row := range stock.Rows {
			if !strings.HasPrefix(row.Kind, "marker/") {
				grams[int(row.Issuer)] += row.Quantity.Uint64() / receipt.Gram
			}
		}
		return duration, errors.Join(err, checkStatement(stock.StatementScope, maps.Equal(grams, expected.Stock)))
	}
	statement, err := sdk.GetHoldingsStatement(ctx, client.Owner{PublicKey: n.Owners[name]}, sdk.Keyring().RemainingLedgers(), expected.Time)
	duration, ledgers := time.Since(start), map[int64]int{}
	for _, holding := range statement.Holdings {
		if !strings.HasPrefix(holding.State.Kind, "marker/") {
			ledgers[int64(holding.State.Backing.Total()/receipt.Gram)-lotGrams] = int(holding.State.Controller)
		}
	}
	return duration, errors.Join(err, checkStatement(statement.StatementScope, len(statement.Holdings) == len(ledgers)+1 && maps.Equal(ledgers, expected.Holdings[name])))
}

func checkStatement(scope client.StatementScope, equalsTrace bool) error {
	if len(scope.Missing) > 0 || !equalsTrace {
		return fmt.Errorf("equalsTrace is %t, and the missing ledgers are %+v", equalsTrace, scope.Missing)
	}
	return nil
}

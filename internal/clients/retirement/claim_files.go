package retirement

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ClaimFiles loads claims, and keeps copies of them until a run leaves nothing stranded. Every
// run works on all retired ledgers, so it needs the claims of the unfinished runs before it.
//
// Directory has the copies, the order IDs of the applied trades, and an empty subdirectory for each ledger for which the authority awaits no more claims. Other retired ledgers are deferred.
type ClaimFiles struct {
	Directory string
	Config    *Config
	// Ledger is the one that this run retires.
	Ledger label.LedgerID
	// paths holds the first path of each loaded file, by the name of its copy.
	paths map[string]string
}

func (c *ClaimFiles) getLedgerDirectory(ledger label.LedgerID) string {
	return filepath.Join(c.Directory, fmt.Sprintf("ledger-%d", ledger))
}

// LoadClaims verifies the copies and every file in or under paths, except hidden ones that are no claims, and
// adds them to c.Config. It also sets c.Config.Deferred.
func (c *ClaimFiles) LoadClaims(paths []string) error {
	c.paths = map[string]string{}
	if _, err := os.Stat(c.getCopyPath("")); !errors.Is(err, fs.ErrNotExist) {
		paths = append(paths, c.getCopyPath(""))
	}
	for retired := range c.Config.Keyring.RetiredLedgers().Subtract(label.NewSet(c.Ledger)).All() {
		if _, err := os.Stat(c.getLedgerDirectory(retired)); err != nil {
			c.Config.Deferred.Add(retired)
		}
	}
	for _, path := range paths {
		if err := c.loadPath(path); err != nil {
			return err
		}
	}
	return c.loadAppliedTrades()
}

func (c *ClaimFiles) getAppliedTradesPath() string {
	return filepath.Join(c.Directory, "applied.json")
}

func (c *ClaimFiles) loadAppliedTrades() error {
	var orderIDs []receipt.OrderID
	contents, err := os.ReadFile(c.getAppliedTradesPath())
	if err == nil {
		err = json.Unmarshal(contents, &orderIDs)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", c.getAppliedTradesPath(), err)
	}
	c.Config.AppliedTrades = map[receipt.OrderID]bool{}
	for _, orderID := range orderIDs {
		c.Config.AppliedTrades[orderID] = true
	}
	return nil
}

// saveAppliedTrades adds orderIDs to those of earlier runs.
func (c *ClaimFiles) saveAppliedTrades(orderIDs []receipt.OrderID) error {
	if len(orderIDs) == 0 {
		return nil
	}
	contents, err := json.Marshal(sortOrderIDs(slices.AppendSeq(slices.Clone(orderIDs), maps.Keys(c.Config.AppliedTrades))))
	if err != nil {
		return err
	}
	return durable.ReplaceFile(c.getAppliedTradesPath(), contents, 0o600)
}

func (c *ClaimFiles) loadPath(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		err = c.loadFile(path)
		if err != nil {
			return fmt.Errorf("--claim %s: %w", path, err)
		}
	}
	for index := 0; err == nil && index < len(entries); index++ {
		err = c.loadPath(filepath.Join(path, entries[index].Name()))
	}
	return err
}

func (c *ClaimFiles) loadFile(path string) error {
	contents, err := os.ReadFile(path)
	copyName := fmt.Sprintf("%x.json", sha256.Sum256(contents))
	if err != nil || c.paths[copyName] != "" {
		return err
	}
	err = c.addClaim(path, contents)
	if err == nil {
		c.paths[copyName] = path
	}
	if strings.HasPrefix(filepath.Base(path), ".") && !client.IsTradeProof(contents) {
		return nil // File managers and interrupted writes leave such files.
	}
	return err
}

func (c *ClaimFiles) addClaim(path string, contents []byte) error {
	manifest := c.Config.Keyring.Manifest()
	if client.IsTradeProof(contents) {
		trade, err := client.VerifyTradeProof(manifest, contents)
		if err != nil {
			return err
		}
		c.Config.ProvenTrades = append(c.Config.ProvenTrades, ProvenTrade{path, &trade.Request.Request, trade.Request.InputStates, trade.Time})
		return nil
	}
	if request, err := client.ParseOrderFile(manifest, contents); err == nil && request.Kind == message.RequestOrder {
		c.Config.SuppliedOrders = append(c.Config.SuppliedOrders, SuppliedOrder{&request.Request, request.InputStates})
		return nil
	}
	held, err := client.VerifyProof(manifest, contents)
	if err == nil {
		c.Config.HeldStates = append(c.Config.HeldStates, HeldState{path, held.State})
	}
	return err
}

// SaveCopies must precede the seal of c.Ledger. It also copies the claims of other ledgers, since the run may fail because one of them is dead too.
func (c *ClaimFiles) SaveCopies() error {
	for copyName, path := range c.paths {
		contents, err := os.ReadFile(path)
		if err == nil {
			err = durable.ReplaceFile(c.getCopyPath(copyName), contents, 0o600)
		}
		if err != nil {
			return fmt.Errorf("keep a copy of claim %s: %w", path, err)
		}
	}
	// Otherwise the run for another ledger would return the orders that this run, if it fails, was to hold.
	if c.Config.Undecided == UndecidedHold {
		return os.RemoveAll(c.getLedgerDirectory(c.Ledger))
	}
	return durable.CreateDirectory(c.getLedgerDirectory(c.Ledger))
}

func (c *ClaimFiles) getCopyPath(copyName string) string {
	return filepath.Join(c.Directory, "copies", copyName)
}

// deleteCopies deletes the copies of the loaded files whose paths isSelected accepts.
func (c *ClaimFiles) deleteCopies(isSelected func(path, copyPath string) bool) (err error) {
	for copyName, path := range c.paths {
		if copyPath := c.getCopyPath(copyName); isSelected(path, copyPath) {
			err = errors.Join(err, os.RemoveAll(copyPath))
		}
	}
	return err
}

// RecordResult takes the results of RetireLedger, and returns runErr with any error of its own.
func (c *ClaimFiles) RecordResult(report *Report, runErr error) error {
	if unapplied, found := errors.AsType[*UnappliedClaimsError](runErr); found {
		// The authority drops such a claim by omitting it from the next run. It deletes an only copy itself.
		isUnapplied := map[string]bool{}
		for _, path := range unapplied.Names {
			isUnapplied[path] = true
		}
		// The trades that the claim lacks can be at any retired ledger.
		err := c.deferLedgers(c.Config.Keyring.RetiredLedgers())
		if err == nil {
			err = c.deleteCopies(func(path, copyPath string) bool { return isUnapplied[path] && path != copyPath })
		}
		return errors.Join(runErr, err)
	}
	if runErr != nil {
		return runErr
	}
	err := c.deferLedgers(report.AwaitingClaims)
	// A claim can have the only preimage of a digest that is still stranded.
	if report.AwaitingClaims.IsEmpty() && report.Deferred.IsEmpty() {
		err = c.deleteCopies(func(string, string) bool { return true })
	}
	if !report.AwaitingClaims.Contains(c.Ledger) {
		err = errors.Join(err, durable.CreateDirectory(c.getLedgerDirectory(c.Ledger)))
	}
	return errors.Join(err, c.saveAppliedTrades(report.AppliedTrades))
}

func (c *ClaimFiles) deferLedgers(ledgers label.Set) (err error) {
	for ledger := range ledgers.All() {
		err = errors.Join(err, os.RemoveAll(c.getLedgerDirectory(ledger)))
	}
	return err
}

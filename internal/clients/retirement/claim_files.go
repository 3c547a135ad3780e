package retirement

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// ClaimFiles loads claims, and keeps copies of them until a run has applied them. Every
// run works on all retired ledgers, so it needs the claims of the unfinished runs before it.
//
// Directory has a subdirectory for each ledger whose claims the authority has given. Other retired ledgers are deferred.
type ClaimFiles struct {
	Directory string
	Config    *Config
	// Ledger is the one that this run retires.
	Ledger label.LedgerID
	// ledgers holds, by path, the ledger that has certified each loaded file, or Ledger for an order file.
	ledgers map[string]label.LedgerID
	// paths holds the first path of each loaded file, by the name of its copy.
	paths map[string]string
}

func (c *ClaimFiles) getLedgerDirectory(ledger label.LedgerID) string {
	return filepath.Join(c.Directory, fmt.Sprintf("ledger-%d", ledger))
}

// LoadClaims verifies the copies and every file in or under paths, except hidden ones that are no claims, and
// adds them to c.Config. It also sets c.Config.Deferred.
func (c *ClaimFiles) LoadClaims(paths []string) error {
	c.ledgers, c.paths = map[string]label.LedgerID{}, map[string]string{}
	for retired := range c.Config.Keyring.RetiredLedgers().Union(label.NewSet(c.Ledger)).All() {
		_, err := os.Stat(c.getLedgerDirectory(retired))
		if !errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, c.getLedgerDirectory(retired))
		} else if retired != c.Ledger {
			c.Config.Deferred.Add(retired)
		}
	}
	for _, path := range paths {
		if err := c.loadPath(path); err != nil {
			return err
		}
	}
	return nil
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
	ledger, err := c.addClaim(path, contents)
	if err == nil {
		c.paths[copyName], c.ledgers[path] = path, ledger
	}
	if strings.HasPrefix(filepath.Base(path), ".") && !client.IsTradeProof(contents) {
		return nil // File managers and interrupted writes leave such files.
	}
	return err
}

func (c *ClaimFiles) addClaim(path string, contents []byte) (label.LedgerID, error) {
	manifest := c.Config.Keyring.Manifest()
	if client.IsTradeProof(contents) {
		trade, err := client.VerifyTradeProof(manifest, contents)
		if err != nil {
			return 0, err
		}
		c.Config.ProvenTrades = append(c.Config.ProvenTrades, ProvenTrade{path, &trade.Request.Request, trade.Request.InputStates, trade.Time})
		return trade.Request.Order.Header.Destination, nil
	}
	if request, err := client.ParseOrderFile(manifest, contents); err == nil && request.Kind == message.RequestOrder {
		c.Config.SuppliedOrders = append(c.Config.SuppliedOrders, SuppliedOrder{&request.Request, request.InputStates})
		return c.Ledger, nil
	}
	held, err := client.VerifyProof(manifest, contents)
	if err == nil {
		c.Config.HeldStates = append(c.Config.HeldStates, HeldState{path, held.State})
	}
	return held.Ledger, err
}

// SaveCopies must precede the seal of c.Ledger. It copies the loaded claims that it or another retired ledger has certified.
func (c *ClaimFiles) SaveCopies() error {
	included := c.Config.Keyring.RetiredLedgers().Subtract(c.Config.Deferred).Union(label.NewSet(c.Ledger))
	for copyName, path := range c.paths {
		if !included.Contains(c.ledgers[path]) {
			continue
		}
		contents, err := os.ReadFile(path)
		if err == nil {
			err = durable.ReplaceFile(c.getCopyPath(copyName), contents, 0o600)
		}
		if err != nil {
			return fmt.Errorf("keep a copy of claim %s: %w", path, err)
		}
	}
	return durable.CreateDirectory(c.getLedgerDirectory(c.Ledger))
}

func (c *ClaimFiles) getCopyPath(copyName string) string {
	return filepath.Join(c.getLedgerDirectory(c.ledgers[c.paths[copyName]]), copyName)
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
		return errors.Join(runErr, c.deleteCopies(func(path, copyPath string) bool { return isUnapplied[path] && path != copyPath }))
	}
	if runErr != nil {
		return runErr
	}
	err := c.deleteCopies(func(string, string) bool { return true })
	for ledger := range report.AwaitingClaims.All() {
		err = errors.Join(err, os.RemoveAll(c.getLedgerDirectory(ledger)))
	}
	return err
}

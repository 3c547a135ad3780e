package retirement

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Before rules version 3, a seal deletes a source's OUTGOING states and lets it prune their blocks at once. So the authority keeps them.

// fetchOpenExports returns source's exports to retired ledgers for which its archive has no decision, one for each input.
// With an error, it returns those that it has found.
func (d *drain) fetchOpenExports(ctx context.Context, source label.LedgerID, heights reclaim.Heights) (exports []reclaim.SealedExport, _ error) {
	isDecided := map[receipt.OrderID]bool{}
	reader := (&archiveScan{run: d.run, ledger: source, heights: heights}).newArchiveReader(heights, func(id receipt.OrderID) bool { return !isDecided[id] })
	for reader.hasUnreadBlocks() {
		highestHeight := reader.unread.Through
		records, err := reader.readRecords(ctx)
		if err != nil {
			return exports, err
		}
		for _, record := range records {
			if record.Request != nil {
				reader.awaitInputs(&record)
			} else if parsed, err := transition.ParseStatement(d.Keyring.Network(), record.Author, record.Message); err == nil && d.retired.Contains(record.Author) {
				isDecided[parsed.OrderID] = isDecided[parsed.OrderID] || parsed.Kind == message.KindReturn || (&statement{Statement: parsed}).isSettlement()
			}
		}
		maps.DeleteFunc(isDecided, func(id receipt.OrderID, _ bool) bool {
			return reader.time < id.Deadline().Add(-transition.DecisionHorizon)
		})
		statements, err := d.readOutgoingInputs(ctx, reader, highestHeight)
		if err != nil {
			return exports, err
		}
		statements, err = reader.appendOwnExports(ctx, statements, reclaim.Heights{After: reader.unread.Through, Through: highestHeight})
		if err != nil {
			return exports, err
		}
		for _, found := range statements {
			if destination := found.Order.Header.Destination; d.retired.Contains(destination) && len(found.Steps) == 1 {
				summary, _ := found.Order.ComputeSummary() // The order has an ID, so it is well formed.
				exports = append(exports, reclaim.SealedExport{
					Destination: destination, OrderID: found.OrderID, Order: &reclaim.OrderOutline{Summary: summary, InputCount: found.Order.InputCount()},
					Inputs: []reclaim.ExportedInput{{State: found.States[0], Position: found.Steps[0].Position}},
				})
			}
		}
	}
	return exports, nil
}

// readOutgoingInputs returns the Exports of the orders up to highestHeight whose awaited inputs are still OUTGOING.
// The source pins the block of an open order, but may have pruned the one that created its input.
func (d *drain) readOutgoingInputs(ctx context.Context, reader *archiveReader, highestHeight uint64) (statements []*statement, _ error) {
	var receiptIDs []receipt.ID
	for _, exports := range reader.awaitedInputs {
		for _, export := range exports {
			if export.record.Height <= highestHeight {
				receiptIDs = append(receiptIDs, export.input.ID)
			}
		}
	}
	views, err := d.network.ReadReceipts(ctx, reader.ledger, receiptIDs)
	for index := range views {
		if views[index].Status == message.StatusOutgoing {
			statements = reader.appendExportsOf(statements, views[index].State)
		}
	}
	return statements, err
}

// SaveExports is a DrainConfig.SaveExports.
func (c *ClaimFiles) SaveExports(exports []reclaim.SealedExport) error {
	var encoded [][]byte
	for index := range exports {
		encoded = append(encoded, exports[index].AppendTo(nil))
	}
	contents, err := json.Marshal(encoded)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(c.Directory, "exports", fmt.Sprintf("%x.json", sha256.Sum256(contents))), contents, 0o600)
}

// LoadExports sets c.Config.SavedExports to what SaveExports has kept in this run and in earlier ones.
func (c *ClaimFiles) LoadExports() error {
	files := os.DirFS(c.Directory)
	names, _ := fs.Glob(files, "exports/[^.]*.json") // It fails only for a malformed pattern.
	for _, name := range names {
		var encoded [][]byte
		contents, err := fs.ReadFile(files, name)
		if err == nil {
			err = json.Unmarshal(contents, &encoded)
		}
		for index := 0; err == nil && index < len(encoded); index++ {
			var export reclaim.SealedExport
			export, err = reclaim.ParseSealedExport(encoded[index])
			c.Config.SavedExports = append(c.Config.SavedExports, export)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", filepath.Join(c.Directory, name), err)
		}
	}
	return nil
}

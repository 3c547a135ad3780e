// Package retirement returns the metal that is stranded at retired ledgers to its owners, in
// the steps of docs/retirement.md. It keeps only copies of its inputs and checkpoints of its search, so a run
// can be interrupted at any point and repeated.
package retirement

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxScanCount bounds the successive scans that find no new statement to relay.
	maxScanCount = 64
	// maxRelayBytes bounds the messages of one AuthorityRelay request, and leaves room for their framing.
	maxRelayBytes = message.MaxPayloadSize - 8*proof.MaxRelayStatements
	// pollsPerReport is the number of calls of Network.WaitForPoll between two reports of a wait.
	pollsPerReport = 20
)

// Network is the authority's access to the remaining ledgers.
type Network interface {
	// QueryMatching returns an honest replica's answer to a query of package reclaim.
	QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error)
	// GetArchivedHeights returns the blocks that can be queried, including all that are committed.
	GetArchivedHeights(ctx context.Context, ledger label.LedgerID) (reclaim.Heights, error)
	// VerifyRecord reports whether ledger proves the message of a record of its archive. It fails unless an honest replica shows which.
	VerifyRecord(ctx context.Context, ledger label.LedgerID, record *reclaim.Record) (bool, error)
	// SubmitRequest signs a request as the authority, and returns its outcome once ledger has committed it.
	SubmitRequest(ctx context.Context, ledger label.LedgerID, kind message.RequestKind, payload []byte) (message.Event, error)
	// WaitForPoll delays the repetition of a query.
	WaitForPoll(ctx context.Context) error
}

// Config describes one run.
type Config struct {
	Network Network
	// Survivors, unless nil, reaches the retired ledgers' replicas. IsForced accepts an incomplete search of their archives.
	Survivors ReplicaNetwork
	IsForced  bool
	// Keyring has the earlier retirements, which the run submits to the ledgers that lack them.
	Keyring      *proof.Keyring
	ProvenTrades []ProvenTrade
	// AppliedTrades holds Report.AppliedTrades of earlier runs. An issuer that has reclaimed their outputs and pruned has no evidence of them.
	AppliedTrades map[receipt.OrderID]bool
	// HeldStates are states that holders have supplied, in case an issuer's archive is pruned.
	HeldStates     []HeldState
	SuppliedOrders []SuppliedOrder
	// SavedExports holds all that DrainConfig.SaveExports has received.
	SavedExports []reclaim.SealedExport
	// UncopiedSources holds, for each destination, the sources for which DrainConfig.SaveExports has not been called.
	UncopiedSources map[label.LedgerID]label.Set
	// Deferred holds retired ledgers whose claims the run may lack. It reclaims no digest that they hold or have produced.
	Deferred  label.Set
	Undecided UndecidedPolicy
	// CheckpointDirectory, unless empty, is where RetireLedger keeps the positions of its searches until it has succeeded.
	CheckpointDirectory string
	// MaxConcurrency is the number of ledgers that are called at once. With 1 the calls are deterministic.
	MaxConcurrency int
	// ReportProgress receives one line of text for people.
	ReportProgress func(format string, arguments ...any)
}

type run struct {
	Config
	retired, remaining label.Set
	// progress and scans are indexed by ledger.
	progress  [label.MaxLedgers]reclaim.Progress
	scans     [label.MaxLedgers]*archiveScan
	scanCount int
	// relayedHashes identifies the statements that the run has relayed.
	relayedHashes map[receipt.Digest]bool
	report        reportBuilder
	isDryRun      bool

	claims
	sealedExports []reclaim.SealedExport
	// survivingExports holds the verified Exports from the retired ledgers' archives.
	survivingExports []*statement
	// openSources holds, for each order, the sources that have answered with a sealed export of it.
	openSources map[receipt.OrderID]label.Set
	// suppliedStates holds the states of the claims and of sealedExports, by digest.
	suppliedStates map[receipt.Digest]receipt.State
	// heldPreimages holds the inputs of Report.HeldOrders.
	heldPreimages map[*reclaim.Preimage]bool
}

func newRun(config Config, retired label.Set) *run {
	remaining := label.NewRangeSet(config.Keyring.LedgerCount()).Subtract(retired)
	config.Network = &retryingNetwork{Network: config.Network, reportProgress: config.ReportProgress}
	return &run{
		Config: config, retired: retired, remaining: remaining, relayedHashes: map[receipt.Digest]bool{},
		report: reportBuilder{holdings: map[holdingKey]*Holding{}}, suppliedStates: map[receipt.Digest]receipt.State{},
	}
}

// RetireLedger seals the ledger of retirement everywhere. Then, for all retired ledgers, it relays
// what is known of their last statements, and reclaims every stranded digest that is not deferred or held.
func RetireLedger(ctx context.Context, config Config, retirement *proof.Retirement) (Report, error) {
	err := config.Keyring.AddRetirement(retirement.AppendTo(nil))
	if err != nil {
		return Report{}, err
	}
	r := newRun(config, config.Keyring.RetiredLedgers())
	r.ReportProgress("Sealing ledgers %v at the %d remaining ledgers.", r.retired, r.remaining.Len())
	err = r.callLedgers(ctx, r.remaining, r.waitForSeals)
	if err == nil {
		err = r.collectSuppliedStates(ctx)
	}
	if err == nil {
		err = r.collectSurvivingExports(ctx)
	}
	for changed := r.remaining; err == nil && !changed.IsEmpty(); {
		changed, err = r.runRound(ctx, changed)
	}
	if err == nil {
		err = r.deleteCheckpoints(label.NewRangeSet(config.Keyring.LedgerCount()))
	}
	if err != nil {
		return Report{}, err
	}
	r.report.AppliedTrades = sortOrderIDs(slices.Collect(maps.Keys(r.tradesByOrder)))
	return r.buildReport(), nil
}

// EstimateReclaims returns what RetireLedger would report for ledger. It submits nothing.
func EstimateReclaims(ctx context.Context, config Config, ledger label.LedgerID) (Report, error) {
	r := newRun(config, config.Keyring.RetiredLedgers().Union(label.NewSet(ledger)))
	r.isDryRun, r.CheckpointDirectory = true, "" // The registries still change.
	err := r.callLedgers(ctx, r.remaining, r.fetchProgress)
	if err == nil {
		err = r.collectSuppliedStates(ctx)
	}
	if err == nil {
		err = r.collectSurvivingExports(ctx)
	}
	if err == nil {
		_, err = r.planRelays(ctx, r.remaining)
	}
	if err != nil {
		return Report{}, err
	}
	seals := reclaim.Seals{}
	for retired := range r.retired.All() {
		seals[retired] = r.remaining
	}
	for issuer := range r.remaining.All() {
		for _, preimage := range r.scans[issuer].takeStranded(seals) {
			r.report.addShare(&preimage.State, issuer)
		}
	}
	return r.buildReport(), nil
}

// runRound scans the changed ledgers, and then relays statements or, if none applies anywhere,
// reclaims. It returns the ledgers whose registries may now differ from their scans.
func (r *run) runRound(ctx context.Context, changed label.Set) (label.Set, error) {
	relays, err := r.planRelays(ctx, changed)
	if err != nil {
		return changed, err
	}
	for _, relayed := range slices.Concat(slices.Collect(maps.Values(relays))...) {
		if hash := relayed.ComputeHash(); !r.relayedHashes[hash] {
			r.relayedHashes[hash], r.scanCount = true, 0
		}
	}
	if len(relays) > 0 {
		changed = label.NewSet(slices.Collect(maps.Keys(relays))...)
		r.ReportProgress("Relaying statements to ledgers %v.", changed)
		return changed, r.callLedgers(ctx, changed, func(ctx context.Context, issuer label.LedgerID) error {
			return r.relayStatements(ctx, issuer, relays[issuer])
		})
	}
	if len(r.report.UnappliedClaims) > 0 {
		return changed, &UnappliedClaimsError{r.report.UnappliedClaims}
	}
	err = r.checkExportCopies()
	if err != nil {
		return changed, err
	}
	err = r.callLedgers(ctx, r.remaining, r.reclaimDigests)
	return r.listOutdatedScans(), err
}

func (r *run) listOutdatedScans() label.Set {
	return r.selectScans(func(scan *archiveScan) bool { return scan.isOutdated })
}

func (r *run) selectScans(isSelected func(*archiveScan) bool) (ledgers label.Set) {
	for ledger := range r.remaining.All() {
		if isSelected(r.scans[ledger]) {
			ledgers.Add(ledger)
		}
	}
	return ledgers
}

func (r *run) callLedgers(ctx context.Context, ledgers label.Set, call func(context.Context, label.LedgerID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.MaxConcurrency)
	for ledger := range ledgers.All() {
		group.Go(func() error {
			err := ctx.Err()
			if err == nil {
				err = call(ctx, ledger)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", r.Keyring.Manifest().DescribeLedger(ledger), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func queryLedger[T any](ctx context.Context, network Network, ledger label.LedgerID, kind string, parameters any) (result T, err error) {
	body, err := json.Marshal(parameters)
	if err != nil {
		return result, err
	}
	answer, err := network.QueryMatching(ctx, ledger, kind, body)
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	return result, err
}

func (r *run) fetchProgress(ctx context.Context, ledger label.LedgerID) (err error) {
	r.progress[ledger], err = queryLedger[reclaim.Progress](ctx, r.Network, ledger, reclaim.QueryProgress, r.retired)
	return err
}

// waitForSeals returns once no statement that concerns a retired ledger is on its way to ledger.
func (r *run) waitForSeals(ctx context.Context, ledger label.LedgerID) error {
	for pollCount := 1; ; pollCount++ {
		err := r.fetchProgress(ctx, ledger)
		if err != nil {
			return err
		}
		progress := &r.progress[ledger]
		var awaited label.Set
		for retired := range r.retired.All() {
			awaited = awaited.Union(r.remaining.Subtract(progress.Seals[retired]))
		}
		switch {
		case awaited.IsEmpty() && !progress.HasParkedExport:
			return nil
		case pollCount%pollsPerReport != 0:
		case awaited.IsEmpty():
			r.ReportProgress("Ledger %d waits for a statement that an export to a retired ledger depends on.", ledger)
		default:
			r.ReportProgress("Ledger %d waits for the seals of ledgers %v.", ledger, awaited)
		}
		for _, retirement := range r.Keyring.ListRetirements(label.NewSet(slices.Collect(maps.Keys(progress.Seals))...)) {
			_, err = r.Network.SubmitRequest(ctx, ledger, message.RequestRetire, retirement)
			if err != nil {
				return err
			}
		}
		err = r.Network.WaitForPoll(ctx)
		if err != nil {
			return err
		}
	}
}

// planRelays scans the changed ledgers, and returns the statements that apply at each issuer.
func (r *run) planRelays(ctx context.Context, changed label.Set) (map[label.LedgerID][]reclaim.Statement, error) {
	for ; !changed.IsEmpty(); changed = r.listOutdatedScans() {
		r.scanCount++
		if r.scanCount > maxScanCount {
			return nil, fmt.Errorf("the registries of ledgers %v still change after %d scans", changed, maxScanCount)
		}
		r.ReportProgress("Searching the archives of %d ledgers.", changed.Len())
		err := r.scanArchives(ctx, changed)
		if err != nil {
			return nil, err
		}
	}
	openOrders := r.collectOpenOrders()
	err := r.callLedgers(ctx, r.remaining, func(ctx context.Context, ledger label.LedgerID) error {
		return r.scans[ledger].fetchOrders(ctx, openOrders)
	})
	if err != nil {
		return nil, err
	}
	p := newPlanner(r)
	err = p.planRelays(ctx)
	if err == nil && r.isDryRun {
		err = p.applyParkedStatements(ctx)
	}
	if err == nil && (len(p.relays) == 0 || r.isDryRun) {
		r.report.UnappliedClaims = p.listUnappliedClaims()
		p.decideUndecidedOrders()
	}
	return p.relays, err
}

func (r *run) relayStatements(ctx context.Context, issuer label.LedgerID, statements []reclaim.Statement) error {
	for len(statements) > 0 {
		count := 0
		for size := 0; count < min(len(statements), proof.MaxRelayStatements) && size < message.MaxRequestSize; count++ {
			size += len(statements[count].Message)
			if size > maxRelayBytes {
				break
			}
		}
		_, err := r.Network.SubmitRequest(ctx, issuer, message.RequestAuthorityRelay, reclaim.EncodeStatements(statements[:count]))
		if err != nil {
			return err
		}
		statements = statements[count:]
	}
	return nil
}

// reclaimDigests submits one request at a time, so that a block keeps room for other clients' orders.
func (r *run) reclaimDigests(ctx context.Context, issuer label.LedgerID) error {
	const countPerReport = 64 * reclaim.MaxPreimages
	scan := r.scans[issuer]
	stranded, submittedCount := scan.takeStranded(r.progress[issuer].Seals), 0
	for preimages := range slices.Chunk(stranded, reclaim.MaxPreimages) {
		event, err := r.Network.SubmitRequest(ctx, issuer, message.RequestReclaim, reclaim.EncodePreimages(preimages))
		if err != nil {
			return err
		}
		for index := range event.Receipts {
			r.report.addShare(&event.Receipts[index].State, issuer)
		}
		// Another run, or a parked step of a retired ledger, has consumed a digest since the scan.
		scan.isOutdated = scan.isOutdated || len(event.Receipts) < len(preimages)
		submittedCount += len(preimages)
		if submittedCount%countPerReport == 0 || submittedCount == len(stranded) {
			r.ReportProgress("Ledger %d has reclaimed %d of %d receipts.", issuer, submittedCount, len(stranded))
		}
	}
	return nil
}

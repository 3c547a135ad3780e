package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	defaultRetireTimeout = 24 * time.Hour
	// maxRetireConcurrency keeps a retirement from loading all ledgers at once.
	maxRetireConcurrency = 16
)

type retireOptions struct {
	reason                string
	claimPaths            []string
	isConfirmed, isDryRun bool
}

func newRetireCommand(env *environment) *cobra.Command {
	var options retireOptions
	command := &cobra.Command{
		Use:   "retire LEDGER --reason TEXT --yes",
		Short: "Retire a dead or dishonest ledger and return its receipts to their issuers, as the network authority",
		Long: "Retires a ledger for good. Each issuer replaces its share of every receipt that is stranded there by a new\n" +
			"receipt of the same owner. It needs the authority's key in the profile. It is safe to interrupt and to repeat.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return env.retireLedger(command.Context(), arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.reason, "reason", "", "why the ledger is retired; every participant can read it")
	flags.StringArrayVar(&options.claimPaths, "claim", nil, "`PATH` of a proof of a trade or of a receipt, or of a directory of them; may be repeated")
	flags.BoolVar(&options.isConfirmed, "yes", false, "confirm that the ledger is retired permanently")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only list what each owner would get; an auditor can run it too")
	addTimeoutFlag(command, defaultRetireTimeout)
	return command
}

func (o *retireOptions) validate(keyring *proof.Keyring, ledger label.LedgerID) error {
	name := keyring.Manifest().DescribeLedger(ledger)
	switch {
	case keyring.RemainingLedgers() == label.NewSet(ledger):
		return newUsageError("%s is the last remaining ledger", name)
	case o.isDryRun:
		return nil
	case strings.TrimSpace(o.reason) == "" || len(o.reason) > proof.MaxDeclarationReasonBytes:
		return newUsageError("--reason has %d bytes, expected a text of 1 to %d", len(o.reason), proof.MaxDeclarationReasonBytes)
	case !o.isConfirmed:
		return newUsageError("%s would be retired permanently; collect the holders' claims, review --dry-run, then add --yes", name)
	}
	return nil
}

func (env *environment) retireLedger(ctx context.Context, ledgerName string, options retireOptions) error {
	network, err := env.connectAsAuthority(options.isDryRun)
	if err != nil {
		return err
	}
	defer network.Client.Close()
	manifest := network.Client.RefreshManifest(ctx)
	ledger, err := manifest.FindLedger(ledgerName)
	if err != nil {
		return newUsageError("%w", err)
	}
	var progressMutex sync.Mutex
	config := retirement.Config{Network: network, Keyring: network.Client.Keyring(), MaxConcurrency: maxRetireConcurrency}
	config.ReportProgress = func(format string, arguments ...any) {
		progressMutex.Lock()
		defer progressMutex.Unlock()
		env.printProgress(format, arguments...)
	}
	err = cmp.Or(options.validate(config.Keyring, ledger), loadProofFiles(&config, options.claimPaths))
	if err != nil {
		return err
	}
	var report retirement.Report
	if options.isDryRun {
		report, err = retirement.EstimateReclaims(ctx, config, ledger)
	} else {
		signed := proof.NewRetirement(network.Authority, manifest.Network, ledger, options.reason)
		network.NotifyRetiredLedger(ctx, signed)
		report, err = retirement.RetireLedger(ctx, config, signed)
	}
	if errors.Is(err, client.ErrUnavailable) && !options.isDryRun {
		return fmt.Errorf("%w; repeat the command once that ledger answers, or retire it too", err)
	}
	if err != nil {
		return err
	}
	return env.printRetirement(manifest, &report, options.isDryRun)
}

// connectAsAuthority issues a temporary auditor's certificate, so the profile needs none of its own.
// A dry run in a profile without the authority's key uses the profile's certificate.
func (env *environment) connectAsAuthority(isDryRun bool) (network retirement.ClientNetwork, err error) {
	manifest, err := env.getProfile().LoadManifest()
	if err != nil {
		return network, err
	}
	authority, err := env.getProfile().FindKey(manifest.AuthorityKey)
	if errors.Is(err, identity.ErrKeyNotFound) && isDryRun {
		network.Client, err = client.Open(env.directory)
		return network, err
	}
	if err != nil {
		return network, fmt.Errorf("find the authority's key: %w", err)
	}
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return network, err
	}
	const certificateLifetime = 30 * defaultRetireTimeout
	certificate, err := identity.IssueCertificate(authority.Key, identity.Client{
		Network: manifest.Network, Name: "authority", Role: identity.RoleAuditor,
		PublicKey: receipt.PublicKey(publicKey), Expiry: time.Now().Add(certificateLifetime),
	})
	if err != nil {
		return network, err
	}
	network.Authority = client.NewSigner(authority.Key)
	network.Client, err = client.New(client.Config{Manifest: manifest, Certificate: certificate, Key: key})
	return network, err
}

// loadProofFiles verifies every file in or under paths, except hidden ones.
func loadProofFiles(config *retirement.Config, paths []string) error {
	for _, path := range paths {
		entries, err := os.ReadDir(path)
		if err != nil {
			err = loadProofFile(config, path)
		}
		for _, entry := range entries {
			if err == nil && !strings.HasPrefix(entry.Name(), ".") {
				err = loadProofFiles(config, []string{filepath.Join(path, entry.Name())})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func loadProofFile(config *retirement.Config, path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if client.IsTradeProof(contents) {
		var trade client.ProvenTrade
		trade, err = client.VerifyTradeProof(config.Keyring.Manifest(), contents)
		if err == nil {
			config.ProvenTrades = append(config.ProvenTrades, retirement.ProvenTrade{Request: &trade.Request.Request, InputStates: trade.Request.InputStates})
		}
	} else {
		var held client.ProvenReceipt
		held, err = client.VerifyProof(config.Keyring.Manifest(), contents)
		config.HeldStates = append(config.HeldStates, held.State)
	}
	if err != nil {
		return fmt.Errorf("--claim %s: %w", path, err)
	}
	return nil
}

type reclaimedHolding struct {
	Owner        receipt.PublicKey `json:"owner"`
	OwnerAddress receipt.Address   `json:"owner_address"`
	Issuer       label.LedgerID    `json:"issuer"`
	Kind         string            `json:"kind"`
	ReceiptCount int               `json:"receipt_count"`
	Quantity     string            `json:"quantity"`
}

func (env *environment) printRetirement(manifest *proof.Manifest, report *retirement.Report, isDryRun bool) error {
	result := struct {
		*retirement.Report
		IsDryRun bool               `json:"dry_run"`
		Holdings []reclaimedHolding `json:"holdings"`
	}{report, isDryRun, []reclaimedHolding{}}
	var rows [][]string
	for _, held := range report.Holdings {
		address, quantity := held.Owner.Address(), formatSum(&incident.Quantity{Int: *held.Quantity})
		result.Holdings = append(result.Holdings, reclaimedHolding{held.Owner, address, held.Issuer, held.Kind, held.ReceiptCount, held.Quantity.String()})
		rows = append(rows, []string{address.String(), manifest.DescribeLedger(held.Issuer), held.Kind, strconv.Itoa(held.ReceiptCount), quantity})
	}
	if !report.Pruned.IsEmpty() {
		env.printProgress("Warning: the archives of %s are pruned. Their older stranded receipts need the holders' proofs as --claim.",
			display.DescribeLedgers(manifest, report.Pruned))
	}
	if report.UnreclaimedCount > 0 {
		env.printProgress("Warning: %d receipts were exported to ledgers that are not in the manifest, and cannot be reclaimed.", report.UnreclaimedCount)
	}
	return env.printResult(result, func(output io.Writer) {
		format := "Retired %s. This run reclaimed %d receipts.\n"
		if isDryRun {
			format = "Retiring %s would reclaim %d receipts. Nothing was changed.\n"
		}
		fmt.Fprintf(output, format, display.DescribeLedgers(manifest, report.Retired), report.ReclaimedCount)
		if len(rows) > 0 {
			writeTable(output, []string{"OWNER", "ISSUER", "KIND", "RECEIPTS", "QUANTITY"}, rows)
		}
	})
}

package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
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
	reason, undecided               string
	claimPaths                      []string
	isConfirmed, isDryRun, isForced bool
	ignoresLostExports              bool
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
	flags.StringArrayVar(&options.claimPaths, "claim", nil, "`PATH` of a proof of a trade or of a receipt, of an order file, or of a directory of them; may be repeated")
	flags.BoolVar(&options.isConfirmed, "yes", false, "confirm that the ledger is retired permanently")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only list what each owner would get; an auditor can run it too")
	flags.BoolVar(&options.isForced, "force", false, "seal at once, although the ledger's last messages may be lost")
	flags.BoolVar(&options.ignoresLostExports, "ignore-lost-exports", false, "reclaim although the profile that sealed the ledger is lost, with its copy of the open exports")
	flags.StringVar(&options.undecided, "undecided", "", "`ACTION` for sales without a known decision: hold their inputs for late claims, or return them in any case")
	addTimeoutFlag(command, defaultRetireTimeout)
	return command
}

func (o *retireOptions) validate(keyring *proof.Keyring, ledger label.LedgerID) error {
	name := keyring.Manifest().DescribeLedger(ledger)
	switch {
	case keyring.RemainingLedgers() == label.NewSet(ledger):
		return newUsageError("%s is the last remaining ledger", name)
	case o.undecided != "" && o.undecided != string(retirement.UndecidedHold) && o.undecided != string(retirement.UndecidedReturn):
		return newUsageError("--undecided is %q, expected hold or return", o.undecided)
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
	clientConfig, authority, err := env.loadAuthorityConfig(options.isDryRun)
	if err != nil {
		return err
	}
	sdk, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer sdk.Close()
	clientConfig.Manifest = sdk.RefreshManifest(ctx)
	ledger, err := clientConfig.Manifest.FindLedger(ledgerName)
	if err != nil {
		return newUsageError("%w", err)
	}
	clientConfig.IgnoreRetirements = true
	unrestrictedClient, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer unrestrictedClient.Close()
	allLedgers := retirement.ClientNetwork{Client: unrestrictedClient, Authority: authority}
	var progressMutex sync.Mutex
	config := retirement.Config{
		Survivors: allLedgers, IsForced: options.isForced,
		Network: retirement.ClientNetwork{Client: sdk, Authority: authority}, Keyring: sdk.Keyring(),
		MaxConcurrency: maxRetireConcurrency, Undecided: retirement.UndecidedPolicy(options.undecided),
		CheckpointDirectory: filepath.Join(env.directory, "retirements", "search"),
	}
	config.ReportProgress = func(format string, arguments ...any) {
		progressMutex.Lock()
		defer progressMutex.Unlock()
		env.printProgress(format, arguments...)
	}
	claims := retirement.ClaimFiles{Directory: filepath.Join(env.directory, "retirements", "claims"), Config: &config, Ledger: ledger}
	err = cmp.Or(env.addSavedRetirements(config.Keyring), options.validate(config.Keyring, ledger), claims.LoadClaims(options.claimPaths))
	if err != nil {
		return err
	}
	env.printProgress("The claims are %d proofs of trades, %d proofs of receipts and %d order files.",
		len(config.ProvenTrades), len(config.HeldStates), len(config.SuppliedOrders))
	if options.isDryRun {
		err = claims.LoadExports()
		if err != nil {
			return err
		}
		report, err := retirement.EstimateReclaims(ctx, config, ledger)
		if err != nil {
			return err
		}
		return env.printRetirement(sdk.Manifest(), &report, true)
	}
	signed := proof.NewRetirement(authority, sdk.Network(), ledger, options.reason)
	err = claims.SaveCopies()
	if err == nil {
		err = retirement.PrepareSeal(ctx, config, retirement.DrainConfig{
			Network: allLedgers, IsForced: options.isForced, SaveExports: claims.SaveExports,
			SaveRetirement: func() error { return env.getProfile().SaveRetirement(ledger, signed.AppendTo(nil)) },
		}, signed)
	}
	if err == nil {
		err = claims.LoadExports()
	}
	if err == nil && options.ignoresLostExports {
		err = claims.IgnoreLostExports()
	}
	if err != nil {
		return addRetirementAdvice(err)
	}
	report, err := retirement.RetireLedger(ctx, config, signed)
	err = claims.RecordResult(&report, err)
	if err != nil {
		return addRetirementAdvice(err)
	}
	return errors.Join(env.printRetirement(sdk.Manifest(), &report, false), checkRetirementIsComplete(sdk.Manifest(), &report, config.Undecided))
}

// addSavedRetirements adds the profile's retirements, because no ledger has that of a run that stopped before its seal.
func (env *environment) addSavedRetirements(keyring *proof.Keyring) error {
	retirements, err := env.getProfile().LoadRetirements()
	for _, encoded := range retirements {
		if err := keyring.AddRetirement(encoded); err != nil {
			env.printProgress("Warning: a retirement in the profile is ignored: %v.", err)
		}
	}
	return err
}

func addRetirementAdvice(err error) error {
	_, hasUnappliedClaims := errors.AsType[*retirement.UnappliedClaimsError](err)
	switch {
	case hasUnappliedClaims:
		return fmt.Errorf("%w; this run reclaimed nothing; add the proofs of those receipts' earlier trades, or repeat the command without those files", err)
	case errors.Is(err, retirement.ErrExportCopyMissing):
		return fmt.Errorf("%w; this run reclaimed nothing; copy retirements/ from the profile of the first run, "+
			"or add the holders' order files as --claim and --ignore-lost-exports, and then check with 'tessera reconcile'", err)
	case errors.Is(err, retirement.ErrIncompleteSurvivor):
		return fmt.Errorf("%w; this run reclaimed nothing; repeat the command, or collect the holders' claims again and add --force", err)
	case errors.Is(err, retirement.ErrUnsafeSeal):
		return fmt.Errorf("%w, or collect the holders' claims again and add --force", err)
	case errors.Is(err, client.ErrUnavailable):
		return fmt.Errorf("%w; repeat the command once that ledger answers, or retire it too; this profile keeps the claims for that run", err)
	}
	return err
}

func checkRetirementIsComplete(manifest *proof.Manifest, report *retirement.Report, policy retirement.UndecidedPolicy) error {
	switch {
	case !report.Deferred.IsEmpty():
		return fmt.Errorf("receipts are still stranded at %s, whose claims this profile lacks; repeat 'ledger retire' for each, with its claims",
			display.DescribeLedgers(manifest, report.Deferred))
	case len(report.HeldOrders) > 0 && policy != retirement.UndecidedHold:
		return fmt.Errorf("the inputs of %d orders are still stranded, because a ledger may have pruned the record of their settlement, or can no longer prove it; "+
			"repeat the command with their proofs or order files as --claim, or with --undecided return, which can undo or half-apply them", len(report.HeldOrders))
	}
	return nil
}

// loadAuthorityConfig issues a temporary auditor's certificate, so the profile needs none of its own.
// A dry run in a profile without the authority's key uses the profile's certificate, and has no signer.
func (env *environment) loadAuthorityConfig(isDryRun bool) (config client.Config, _ client.Signer, err error) {
	manifest, err := env.getProfile().LoadManifest()
	if err != nil {
		return config, nil, err
	}
	authority, err := env.getProfile().FindKey(manifest.AuthorityKey)
	if errors.Is(err, identity.ErrKeyNotFound) && isDryRun {
		config, err = client.LoadConfig(env.directory)
		return config, nil, err
	}
	if err != nil {
		return config, nil, fmt.Errorf("find the authority's key: %w", err)
	}
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return config, nil, err
	}
	const certificateLifetime = 30 * defaultRetireTimeout
	certificate, err := identity.IssueCertificate(authority.Key, identity.Client{
		Network: manifest.Network, Name: "authority", Role: identity.RoleAuditor,
		PublicKey: receipt.PublicKey(publicKey), Expiry: time.Now().Add(certificateLifetime),
	})
	return client.Config{Manifest: manifest, Certificate: certificate, Key: key}, client.NewSigner(authority.Key), err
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
		env.printProgress("Warning: the archives of %s are pruned. Their stranded receipts from before rules version 3 need the holders' proofs as --claim.",
			display.DescribeLedgers(manifest, report.Pruned))
	}
	if report.UnreclaimedCount > 0 {
		env.printProgress("Warning: %d receipts were exported to ledgers that are not in the manifest, and cannot be reclaimed.", report.UnreclaimedCount)
	}
	for _, name := range report.UnappliedClaims {
		env.printProgress("Warning: claim %s neither applies nor has been applied. The retirement would stop before it reclaims.", name)
	}
	for _, orderID := range report.ReturnedOrders {
		env.printProgress("Order %v has no known decision. Its inputs return to the seller.", orderID)
	}
	for _, orderID := range report.HeldOrders {
		env.printProgress("Order %v has no known decision. Its inputs are held for a claim.", orderID)
	}
	if report.HoldsAll {
		env.printProgress("All other stranded receipts are held too, because an issuer lacks a statement of a held order, which can concern any of them.")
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

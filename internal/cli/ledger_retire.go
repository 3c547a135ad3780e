package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	defaultRetireTimeout = 24 * time.Hour
	// maxRetireConcurrency bounds the issuers that reclaim at once, and so the command's memory.
	maxRetireConcurrency = 64
)

type retireOptions struct {
	reason                          string
	isConfirmed, isDryRun, isForced bool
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
	flags.BoolVar(&options.isConfirmed, "yes", false, "confirm that the ledger is retired permanently")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only list what each owner would get; an auditor can run it too")
	flags.BoolVar(&options.isForced, "force", false, "seal at once, although the ledger's last fast orders may be undone")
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
		return newUsageError("%s would be retired permanently; review --dry-run, then add --yes", name)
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
	var progressMutex sync.Mutex
	config := retirement.Config{Network: retirement.ClientNetwork{Client: sdk, Authority: authority}, Keyring: sdk.Keyring(), MaxConcurrency: maxRetireConcurrency}
	config.ReportProgress = func(format string, arguments ...any) {
		progressMutex.Lock()
		defer progressMutex.Unlock()
		env.printProgress(format, arguments...)
	}
	err = cmp.Or(env.addSavedRetirements(config.Keyring), options.validate(config.Keyring, ledger))
	if err != nil {
		return err
	}
	if options.isDryRun {
		report, err := retirement.EstimateReclaims(ctx, config, ledger)
		if err != nil {
			return err
		}
		return env.printRetirement(sdk.Manifest(), &report, true)
	}
	signed := proof.NewRetirement(authority, sdk.Network(), ledger, options.reason)
	err = retirement.PrepareSeal(ctx, config, retirement.ClientNetwork{Client: unrestrictedClient, Authority: authority}, signed, options.isForced)
	if err == nil {
		err = env.getProfile().SaveRetirement(ledger, signed.AppendTo(nil))
	}
	if err != nil {
		return addRetirementAdvice(err)
	}
	report, err := retirement.RetireLedger(ctx, config, signed)
	if err != nil {
		return addRetirementAdvice(fmt.Errorf("the retirement is incomplete, after this run has reclaimed %d receipts: %w", report.ReclaimedCount, err))
	}
	return env.printRetirement(sdk.Manifest(), &report, false)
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
	switch {
	case errors.Is(err, retirement.ErrUnsafeSeal):
		return fmt.Errorf("%w, or add --force", err)
	case errors.Is(err, client.ErrUnavailable):
		return fmt.Errorf("%w; repeat the command once that ledger answers, or retire it too", err)
	}
	return err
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
	Amount       string            `json:"amount,omitempty"`
}

func (env *environment) printRetirement(manifest *proof.Manifest, report *retirement.Report, isDryRun bool) error {
	result := struct {
		*retirement.Report
		IsDryRun bool               `json:"dry_run"`
		Holdings []reclaimedHolding `json:"holdings"`
	}{report, isDryRun, []reclaimedHolding{}}
	var rows [][]string
	for _, held := range report.Holdings {
		kind := manifest.GetDisplayKind(&receipt.State{Kind: held.Kind, Backing: receipt.Backing{{Issuer: held.Issuer}}})
		address, quantity := held.Owner.Address(), manifest.FormatSum(kind, held.Quantity)
		result.Holdings = append(result.Holdings, reclaimedHolding{
			held.Owner, address, held.Issuer, kind, held.ReceiptCount, held.Quantity.String(), manifest.FormatAmount(kind, held.Quantity.String()),
		})
		rows = append(rows, []string{address.String(), manifest.DescribeLedger(held.Issuer), kind, strconv.Itoa(held.ReceiptCount), quantity})
	}
	for _, entries := range report.Unlocated {
		env.printProgress("Warning: %s knows only the digests of %d receipts from before rules version 3, and cannot reclaim those at a retired ledger. --json lists the digests.",
			manifest.DescribeLedger(entries.Issuer), entries.Count)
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

package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newKindCommand) }

func newKindCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "kind", Short: "Register and list the kinds that have their own unit, such as currencies"}
	list := &cobra.Command{Use: "list", Short: "List the registered kinds", Args: cobra.NoArgs}
	command.AddCommand(newKindRegisterCommand(env), env.setSessionAction(list, defaultReadTimeout, func(_ context.Context, s *session, _ []string) error {
		manifest := s.client.Manifest()
		return env.printResult(map[string]any{"kinds": display.ListKinds(manifest)}, func(output io.Writer) { writeKinds(output, manifest) })
	}))
	return command
}

func newKindRegisterCommand(env *environment) *cobra.Command {
	var kind proof.KindInfo
	var issuers []string
	command := &cobra.Command{
		Use: "register CODE", Short: "Register a kind, or permit further issuers of it, and publish the manifest (authority)", Args: cobra.MinimumNArgs(1),
		Example: "  tessera kind register USD --decimals 2 --issuer 0",
	}
	command.Flags().Uint8Var(&kind.Decimals, "decimals", 0, "decimals of the unit; they can never change")
	addListFlag(command, &issuers, "issuer", "`ledger` that may issue the kind (repeatable); it can never be removed")
	skipsCheck := command.Flags().Bool("skip-usage-check", false, "accept ledgers that do not answer, and metal of this name that is redeemed or in another letter case")
	markFlagsRequired(command, "decimals", "issuer")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		ledgers, err := s.parseLedgers(append(issuers, arguments[1:]...)) // One --issuer may be followed by further ledgers.
		if err != nil {
			return err
		}
		kind.Code, kind.Issuers = strings.ToUpper(arguments[0]), label.NewSet(ledgers...)
		manifest, err := env.signNextManifest(func(next *proof.Manifest) error {
			isNew := next.GetKind(kind.Code) == nil
			if err := next.RegisterKind(kind); err != nil || !isNew {
				return err
			}
			if *skipsCheck {
				return s.checkCodeHasNoStock(ctx, kind.Code)
			}
			return s.checkKindIsUnused(ctx, kind.Code)
		})
		if err == nil {
			err = env.installNextManifest(manifest)
		}
		if err != nil {
			return err
		}
		registered := manifest.GetKind(kind.Code)
		env.printProgress("%s has %d decimals, and may be issued by %s.", kind.Code, kind.Decimals, display.DescribeLedgers(manifest, registered.Issuers))
		return publishManifestWithFields(ctx, s, map[string]any{"kind": registered.Code, "decimals": registered.Decimals, "issuers": registered.Issuers})
	})
}

func (s *session) checkKindIsUnused(ctx context.Context, code string) error {
	ctx, cancel := listing.WithHalfTimeout(ctx)
	defer cancel()
	issuers, err := incident.ListIssuersOfKind(ctx, s.client, code)
	if !issuers.IsEmpty() {
		return fmt.Errorf("%s is in use as a metal, issued by %s, and a kind in use cannot change its unit; choose another code", code, display.DescribeLedgers(s.client.Manifest(), issuers))
	}
	if err != nil {
		return fmt.Errorf("check that %s is not in use, which needs an auditor's certificate and every ledger, or pass --skip-usage-check: %w", code, err)
	}
	return nil
}

// checkCodeHasNoStock finds metal that version 1 has issued under exactly code, whose milligrams would become cash.
func (s *session) checkCodeHasNoStock(ctx context.Context, code string) error {
	ctx, cancel := listing.WithHalfTimeout(ctx)
	defer cancel()
	issuers, _ := incident.ListIssuersWithStock(ctx, s.client, code) // The user has accepted ledgers that do not answer.
	if issuers.IsEmpty() {
		return nil
	}
	return fmt.Errorf("metal of the kind %s, issued by %s, is outstanding and would become cash; redeem it first, or choose another code", code, display.DescribeLedgers(s.client.Manifest(), issuers))
}

func writeKinds(output io.Writer, manifest *proof.Manifest) {
	var rows [][]string
	for _, kind := range manifest.Kinds {
		rows = append(rows, []string{kind.Code, strconv.Itoa(int(kind.Decimals)), display.DescribeLedgers(manifest, kind.Issuers)})
	}
	writeTable(output, []string{"KIND", "DECIMALS", "ISSUERS"}, rows)
	fmt.Fprintln(output, "\nEvery other kind is metal.")
}

package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/proof"
)

// endorsementFlag is Policies.ManualEndorsement as "auto" or "manual".
type endorsementFlag bool

func (f *endorsementFlag) String() string {
	if *f {
		return "manual"
	}
	return "auto"
}

func (f *endorsementFlag) Set(text string) error {
	if *f = text == "manual"; text != f.String() {
		return errors.New("expected auto or manual")
	}
	return nil
}

func (*endorsementFlag) Type() string { return "auto|manual" }

func addPolicyFlags(command *cobra.Command, policies *proof.Policies) {
	command.Flags().Var((*endorsementFlag)(&policies.ManualEndorsement), "endorse", "endorse receipts once they are confirmed, or only on the operator's request")
	command.Flags().BoolVar(&policies.RequireConfirmed, "require-confirmed", false, "wait for the issuers before saving any receipt from another ledger")
}

func (env *environment) printManifest(manifest *proof.Manifest) error {
	return env.printResult(manifest, func(output io.Writer) {
		fmt.Fprintf(output, "Network %s, manifest version %d\nAuthority key %s\nRevoked certificates: %d\n\n",
			manifest.Network, manifest.Version, manifest.AuthorityKey, len(manifest.RevokedClients))
		var rows [][]string
		for number, ledger := range manifest.Ledgers {
			var addresses []string
			for _, replica := range ledger.Replicas {
				addresses = append(addresses, replica.Address)
			}
			rows = append(rows, []string{
				strconv.Itoa(number), ledger.Operator, (*endorsementFlag)(&ledger.Policies.ManualEndorsement).String(),
				strconv.FormatBool(ledger.Policies.RequireConfirmed), strings.Join(addresses, " "),
			})
		}
		writeTable(output, []string{"LEDGER", "OPERATOR", "ENDORSE", "REQUIRE CONFIRMED", "REPLICAS"}, rows)
	})
}

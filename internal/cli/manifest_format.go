package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/proof"
)

func (env *environment) printManifest(manifest *proof.Manifest) error {
	return env.printResult(manifest, func(output io.Writer) {
		fmt.Fprintf(output, "Network %s, manifest version %d\nAuthority key %s\nRevoked certificates: %d\nNotice period: %s\n\n",
			manifest.Network, manifest.Version, manifest.AuthorityKey, len(manifest.RevokedClients), termsform.FormatPeriod(manifest.GetNoticePeriod()))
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
		fmt.Fprintln(output, "\nThese are the policies that the ledgers started with. 'tessera status' shows the current ones.")
		if len(manifest.Kinds) > 0 {
			fmt.Fprintln(output)
			writeKinds(output, manifest)
		}
	})
}

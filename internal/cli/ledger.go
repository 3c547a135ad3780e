package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newLedgerCommand) }

func newLedgerCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "ledger", Short: "Describe a new ledger, administer a running one, or retire one"}
	command.AddCommand(newDescribeLedgerCommand(env), newReplaceKeyCommand(env), newSignOperatorKeyCommand(env))
	command.AddCommand(newMigrateWarrantsCommand(env), newRetireCommand(env))
	return command
}

func newDescribeLedgerCommand(env *environment) *cobra.Command {
	var ledger proof.LedgerInfo
	var replicas []string
	var keyName, outputPath string
	command := &cobra.Command{
		Use:   "describe --name NAME --replica PUBLIC_KEY@HOST:PORT... --output FILE",
		Short: "Write the public description of a new ledger, for the authority",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := parseReplicas(&ledger, replicas); err != nil {
				return newUsageError("--replica: %w", err)
			}
			operatorKey, err := env.getProfile().EnsureKey(keyName)
			if err != nil {
				return err
			}
			ledger.OperatorKey = identity.GetPublicKey(operatorKey)
			if err := writeLedgerFile(outputPath, ledger); err != nil {
				return err
			}
			return env.printResult(ledger, func(output io.Writer) {
				fmt.Fprintf(output, "Wrote %s. It holds no private key. Send it to the network authority.\n", outputPath)
			})
		},
	}
	command.Flags().StringVar(&ledger.Operator, "name", "", "the operator's name, as labels show it")
	command.Flags().StringArrayVar(&replicas, "replica", nil, "PUBLIC_KEY@HOST:PORT; give it four times, in index order")
	command.Flags().StringVar(&keyName, "operator-key", "operator", "name of the operator's key, which is generated if it is missing")
	command.Flags().StringVar(&outputPath, "output", "", "the file to create")
	addPolicyFlags(command, &ledger.Policies, proof.DefaultPolicies())
	markFlagsRequired(command, "name", "replica", "output")
	return command
}

func parseReplicas(ledger *proof.LedgerInfo, replicas []string) error {
	if len(replicas) != proof.ReplicaCount {
		return fmt.Errorf("it is given %d times, expected %d", len(replicas), proof.ReplicaCount)
	}
	for index, text := range replicas {
		keyText, address, _ := strings.Cut(text, "@")
		key, err := parseValidKey(keyText)
		if err != nil {
			return err
		}
		ledger.Replicas[index] = proof.ReplicaInfo{Key: key, Address: address}
	}
	return checkAddresses([]proof.LedgerInfo{*ledger})
}

func writeLedgerFile(path string, ledger proof.LedgerInfo) error {
	manifest := proof.Manifest{FormatVersion: proof.ManifestFormatVersion, Ledgers: []proof.LedgerInfo{ledger}}
	if err := manifest.Validate(); err != nil {
		return err
	}
	content, err := json.MarshalIndent(ledger, "", "  ")
	if err != nil {
		return err
	}
	return durable.CreateFile(path, append(content, '\n'), 0o644)
}

// readLedgerFile is strict, because a ledger's manifest entry is permanent. An omitted policy has its default.
func readLedgerFile(path string) (ledger proof.LedgerInfo, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return ledger, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	ledger.Policies = proof.DefaultPolicies()
	if err := decoder.Decode(&ledger); err != nil {
		return ledger, fmt.Errorf("%s is not a ledger description: %w", path, err)
	}
	if keys := ledger.GenesisKeys(); slices.Contains(append(keys[:], ledger.OperatorKey), receipt.PublicKey{}) {
		return ledger, fmt.Errorf("%s lacks operator_key or one of %d replica keys", path, proof.ReplicaCount)
	}
	return ledger, nil
}

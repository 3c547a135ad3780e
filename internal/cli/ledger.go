package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/health"
	"github.com/tevora-clearing/tessera/internal/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newLedgerCommand) }

func newLedgerCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "ledger", Short: "Describe a new ledger, or replace a replica's key (operator)"}
	command.AddCommand(newDescribeLedgerCommand(env), newReplaceKeyCommand(env))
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
	addPolicyFlags(command, &ledger.Policies)
	markFlagsRequired(command, "name", "replica", "output")
	return command
}

func parseReplicas(ledger *proof.LedgerInfo, replicas []string) error {
	if len(replicas) != proof.ReplicaCount {
		return fmt.Errorf("it is given %d times, expected %d", len(replicas), proof.ReplicaCount)
	}
	for index, text := range replicas {
		keyText, address, _ := strings.Cut(text, "@")
		key, err := receipt.ParsePublicKey(keyText)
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
	return identity.CreateFile(path, append(content, '\n'), 0o644)
}

// readLedgerFile is strict, because a ledger's keys and policies are permanent.
func readLedgerFile(path string) (ledger proof.LedgerInfo, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return ledger, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&ledger); err != nil {
		return ledger, fmt.Errorf("%s is not a ledger description: %w", path, err)
	}
	if keys := ledger.GenesisKeys(); slices.Contains(append(keys[:], ledger.OperatorKey), receipt.PublicKey{}) {
		return ledger, fmt.Errorf("%s lacks operator_key or one of %d replica keys", path, proof.ReplicaCount)
	}
	return ledger, nil
}

func newReplaceKeyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-key PUBLIC_KEY",
		Short: "Replace one replica's key by a certified block of its ledger",
		Long: "Replace one replica's key by a certified block of its ledger. The other three replicas must be ready.\n" +
			"The old key signs no later block. Restart the replica with the new key, and with the key proof that\n" +
			"this command writes to the profile.",
		Args: cobra.ExactArgs(1),
	}
	flags := addReplicaFlags(command)
	return env.setSessionAction(command, defaultOrderTimeout, func(ctx context.Context, s *session, arguments []string) error {
		newKey, err := receipt.ParsePublicKey(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		id, err := flags.findReplica(s.client.Manifest())
		if err != nil {
			return err
		}
		return replaceReplicaKey(ctx, s, id, newKey)
	})
}

func replaceReplicaKey(ctx context.Context, s *session, id proof.ReplicaID, newKey receipt.PublicKey) error {
	operator, err := s.profile.FindKey(s.client.Manifest().Ledgers[id.Ledger].OperatorKey)
	if err != nil {
		return fmt.Errorf("this command needs the operator's key: %w", err)
	}
	// Connecting also adds the ledger's current epoch to the keyring.
	replicas := health.CollectReplicas(ctx, s.client, id.Ledger)
	epoch := s.client.Keyring().CurrentEpoch(id.Ledger)
	keys, _ := s.client.Keyring().CurrentKeys(id.Ledger)
	if keys[id.Index] == newKey {
		// The run that made the change may have ended before its outcome.
		return errors.Join(fmt.Errorf("replica %s already has key %s in epoch %d", id, newKey, epoch), s.writeKeyProof(id.Ledger))
	}
	for _, replica := range replicas {
		if replica.Index != id.Index && !replica.Ready {
			return fmt.Errorf("replacing the key of replica %s would leave no quorum, because replica %d is not ready: %s",
				id, replica.Index, escapeText(replica.Cause))
		}
	}
	if epoch+1 >= proof.MaxEpochs {
		return fmt.Errorf("ledger %d has made %d key changes, limit is %d", id.Ledger, epoch, proof.MaxEpochs-1)
	}
	keys[id.Index] = newKey
	request := client.NewRequest(s.client.Network(), message.Request{
		Kind: message.RequestChangeReplicaKeys, Ledger: id.Ledger, Deadline: getDefaultDeadline(), Epoch: epoch + 1, Keys: keys,
	})
	request.SignAsOperator(client.NewSigner(operator.Key))
	outcome, err := s.client.Submit(ctx, request)
	if err != nil {
		return err
	}
	if err := s.printOutcome(outcome); err != nil {
		return err
	}
	change := outcome.Proof()
	if err := s.client.Keyring().AddEpochChange(&change); err != nil {
		return err
	}
	return s.writeKeyProof(id.Ledger)
}

// writeKeyProof saves the ledger's epoch chain, which the operator installs beside the new key.
func (s *session) writeKeyProof(ledger label.LedgerID) error {
	path := s.profile.KeyProofPath(ledger)
	if err := identity.ReplaceFile(path, s.client.Keyring().EncodeEpochChain(ledger), 0o644); err != nil {
		return fmt.Errorf("the key is replaced, but its proof is not saved; repeat the command: %w", err)
	}
	fmt.Fprintf(s.env.stderr, "Copy %s to the replica as replica.key%s before you install the new key.\n", path, identity.KeyProofSuffix)
	return nil
}

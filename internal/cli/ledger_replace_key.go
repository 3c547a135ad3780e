package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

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
		newKey, err := parseValidKey(arguments[0])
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
	operator, err := s.findOperatorSigner(id.Ledger)
	if err != nil {
		return err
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
	if err := request.SignAsOperatorContext(ctx, operator); err != nil {
		return err
	}
	outcome, err := s.client.Submit(ctx, request)
	if err != nil {
		return err
	}
	if err := s.printOutcome(ctx, outcome); err != nil {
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
	if err := durable.ReplaceFile(path, s.client.Keyring().EncodeEpochChain(ledger), 0o644); err != nil {
		return fmt.Errorf("the key is replaced, but its proof is not saved; repeat the command: %w", err)
	}
	fmt.Fprintf(s.env.stderr, "Copy %s to the replica as replica.key%s before you install the new key.\n", path, identity.KeyProofSuffix)
	return nil
}

package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/proof"
)

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func addLedgerNameFlag(command *cobra.Command, target *wallet.LedgerName, name, usage string) {
	command.Flags().StringVar((*string)(target), name, "", usage+", by number or operator name")
}

// replicaFlags select one replica of a manifest.
type replicaFlags struct {
	ledger string
	index  uint8
}

func addReplicaFlags(command *cobra.Command) *replicaFlags {
	flags := new(replicaFlags)
	command.Flags().StringVar(&flags.ledger, "ledger", "", "ledger number or operator name")
	command.Flags().Uint8Var(&flags.index, "replica", 0, "the replica's index, 0 to 3")
	markFlagsRequired(command, "ledger", "replica")
	return flags
}

func (f *replicaFlags) findReplica(manifest *proof.Manifest) (proof.ReplicaID, error) {
	ledger, err := manifest.FindLedger(f.ledger)
	if err != nil {
		return proof.ReplicaID{}, newUsageError("--ledger: %w", err)
	}
	if f.index >= proof.ReplicaCount {
		return proof.ReplicaID{}, newUsageError("--replica is %d, expected 0 to %d", f.index, proof.ReplicaCount-1)
	}
	return proof.ReplicaID{Ledger: ledger, Index: f.index}, nil
}

// endorsementFlag is Policies.ManualEndorsement as "auto" or "manual".
type endorsementFlag bool

func (f *endorsementFlag) String() string {
	if *f {
		return "manual"
	}
	return "auto"
}

func (f *endorsementFlag) Set(text string) error {
	*f = text == "manual"
	if text != f.String() {
		return errors.New("expected auto or manual")
	}
	return nil
}

func (*endorsementFlag) Type() string { return "auto|manual" }

const (
	endorseFlagName          = "endorse"
	requireConfirmedFlagName = "require-confirmed"
)

func addPolicyFlags(command *cobra.Command, policies *proof.Policies, defaults proof.Policies) {
	*policies = defaults
	command.Flags().Var((*endorsementFlag)(&policies.ManualEndorsement), endorseFlagName,
		"endorse receipts once they are confirmed, or only on the operator's request")
	command.Flags().BoolVar(&policies.RequireConfirmed, requireConfirmedFlagName, defaults.RequireConfirmed,
		"wait for the issuers before saving any receipt from another ledger")
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	demoLedgerCount = 10
	demoTimeout     = 3 * time.Minute
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "demo", Short: "Start a temporary network, settle transfers on it and clean up", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			run := demo{output: env.stdout}
			if env.jsonOutput {
				run.output = env.stderr
			}
			if err := run.runOnTemporaryNetwork(command.Context()); err != nil {
				return err
			}
			return env.printResult(map[string]any{"steps": run.steps}, func(output io.Writer) {
				fmt.Fprintln(output, "\nDone. The network is stopped and deleted. Start your own with: tessera devnet up --ledgers 3 --detach")
			})
		},
	}
	addTimeoutFlag(command, demoTimeout)
	return command
}

// demo submits and prints real orders, and fails if one has an unexpected result.
type demo struct {
	*session
	output  io.Writer
	network *devnet.Network
	steps   []demoStep
	// receiptID is the receipt that the latest saved order produced.
	receiptID string
}

type demoStep struct {
	Description string `json:"description"`
	display.Outcome
}

func (d *demo) runOnTemporaryNetwork(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "tessera-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	fmt.Fprintf(d.output, "Starting %d ledgers of 4 replica processes in %s\n", demoLedgerCount, directory)
	d.network, err = devnet.Create(directory, devnet.Options{LedgerCount: demoLedgerCount, Policies: proof.DefaultPolicies()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.network.Stop()) }()
	if err := d.network.Start(ctx); err != nil {
		return err
	}
	d.session, err = (&environment{directory: directory}).openSession()
	if err != nil {
		return err
	}
	defer d.Close()
	for _, name := range []string{"alice", "bob", "carol"} {
		if _, err := d.profile.CreateKey(name); err != nil {
			return err
		}
	}
	for _, show := range []func(context.Context) error{d.showRoundTrip, d.showMerge, d.showDoubleSpend, d.showLeaderFailure} {
		if err := show(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) getName(ledger label.LedgerID) string {
	return d.client.Manifest().DescribeLedger(ledger)
}

func (d *demo) newTransfer(destination label.LedgerID, seller, buyer string) *wallet.Transfer {
	transfer := &wallet.Transfer{Receipts: []string{d.receiptID}, ToLedger: wallet.LedgerName(fmt.Sprint(destination)), ToOwner: wallet.OwnerName(buyer)}
	transfer.FromOwner = []string{seller}
	return transfer
}

// submitStep submits request, prints one line and checks the outcome's status.
func (d *demo) submitStep(ctx context.Context, description string, request *client.Request, expected client.Status) error {
	startedAt := time.Now()
	outcome, err := d.client.Submit(ctx, request)
	if err != nil {
		return err
	}
	_ = d.client.VerifyTaint(ctx, &outcome) // After an error, the outputs have taint_unverified.
	d.steps = append(d.steps, demoStep{description, display.NewOutcome(d.client.Manifest(), &outcome)})
	details := outcome.Reason.String()
	if outcome.Status == client.Saved {
		d.receiptID, details = outcome.Receipts[0].State.ID.String(), "label "+outcome.Receipts[0].Label.Ledgers().String()
	}
	fmt.Fprintf(d.output, "   %-52s %-7v %5d ms  %s\n", description, outcome.Status, time.Since(startedAt).Milliseconds(), details)
	if outcome.Status != expected {
		return fmt.Errorf("%s: outcome is %v, expected %v", description, outcome.Status, expected)
	}
	return nil
}

func (d *demo) saveOperation(ctx context.Context, description string, operation wallet.Operation) error {
	request, err := operation.BuildRequest(ctx, d.wallet)
	if err != nil {
		return err
	}
	return d.submitStep(ctx, description, request, client.Saved)
}

func (d *demo) issueCopper(ctx context.Context, ledger label.LedgerID) error {
	return d.saveOperation(ctx, d.getName(ledger)+" issues 25 t of copper to alice", &wallet.Issue{
		Ledger: wallet.LedgerName(fmt.Sprint(ledger)), Owner: "alice", Kind: "copper/A", Quantity: "25t", Warrant: fmt.Sprint("W-100", ledger),
	})
}

// explainLabel reads the current receipt back, explains its label and checks it.
func (d *demo) explainLabel(ctx context.Context, expected label.Set) error {
	found, err := d.wallet.FindReceipts(ctx, "", d.receiptID)
	if err != nil {
		return err
	}
	for _, sentence := range display.ExplainTrust(d.client.Manifest(), &found[0].ReceiptView) {
		fmt.Fprintf(d.output, "   %s\n", sentence)
	}
	if ledgers := found[0].Label.Ledgers(); ledgers != expected {
		return fmt.Errorf("receipt %s: label is %v, expected %v", d.receiptID, ledgers, expected)
	}
	return nil
}

func (d *demo) showRoundTrip(ctx context.Context) error {
	fmt.Fprintf(d.output, "\n1. A receipt goes %[1]s -> %[2]s -> %[1]s, and %[2]s is endorsed away\n", d.getName(0), d.getName(1))
	if err := d.issueCopper(ctx, 0); err != nil {
		return err
	}
	if err := d.saveOperation(ctx, "alice transfers it to bob at "+d.getName(1), d.newTransfer(1, "alice", "bob")); err != nil {
		return err
	}
	if err := d.saveOperation(ctx, "bob transfers it back to alice at "+d.getName(0), d.newTransfer(0, "bob", "alice")); err != nil {
		return err
	}
	return d.explainLabel(ctx, label.NewSet(0))
}

func (d *demo) showMerge(ctx context.Context) error {
	fmt.Fprintf(d.output, "\n2. One atomic merge of receipts from %d ledgers\n", demoLedgerCount)
	merge := (*wallet.Merge)(d.newTransfer(2, "alice", "alice"))
	for ledger := label.LedgerID(1); ledger < demoLedgerCount; ledger++ {
		if err := d.issueCopper(ctx, ledger); err != nil {
			return err
		}
		merge.Receipts = append(merge.Receipts, d.receiptID)
	}
	if err := d.saveOperation(ctx, "alice merges all ten at "+d.getName(2), merge); err != nil {
		return err
	}
	return d.explainLabel(ctx, label.NewRangeSet(demoLedgerCount))
}

func (d *demo) showDoubleSpend(ctx context.Context) error {
	fmt.Fprintln(d.output, "\n3. A double spend is refused: alice signs two orders for the merged receipt")
	second, err := d.newTransfer(4, "alice", "carol").BuildRequest(ctx, d.wallet)
	if err != nil {
		return err
	}
	if err := d.saveOperation(ctx, "the first gives it to bob at "+d.getName(3), d.newTransfer(3, "alice", "bob")); err != nil {
		return err
	}
	return d.submitStep(ctx, "the second gives it to carol at "+d.getName(4), second, client.Refused)
}

func (d *demo) showLeaderFailure(ctx context.Context) error {
	leader, err := d.network.FindLeader(ctx, 3)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.output, "\n4. The leader of %s, replica %d, is killed; the other three replicas take over\n", d.getName(3), leader.Index)
	if err := d.network.KillReplica(leader); err != nil {
		return err
	}
	return d.saveOperation(ctx, "bob transfers it to carol at "+d.getName(4), d.newTransfer(4, "bob", "carol"))
}

package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/proof"
)

func newOrderCreateCommand(env *environment) *cobra.Command {
	var draft wallet.Draft
	draft.Deadline = wallet.DefaultDraftDeadline
	command := &cobra.Command{
		Use: "create", Short: "Write an unsigned order, such as a swap or a redemption, to a file", Args: cobra.NoArgs,
		Example: "  tessera order create --transfer $COPPER=bob --transfer $GOLD=alice --to-ledger 0 --output swap.json\n" +
			"  tessera order create --transfer $COPPER=bob --pay bob:alice:USD:246250.00 --to-ledger 0 --output sale.json\n" +
			"  tessera order create --redeem $COPPER --output redemption.json\n" +
			"  tessera order create --reassign $COPPER --to-owner carol --output reassignment.json",
	}
	addOrderTermsFlags(command, &draft.OrderTerms)
	addFastFlag(command, &draft.OrderTerms)
	addLedgerNameFlag(command, &draft.ToLedger, "to-ledger", "destination ledger")
	command.Flags().Func("transfer", "`ID=OWNER`: give a receipt to an address, a key or a contact (repeatable)", func(text string) error {
		id, owner, found := strings.Cut(text, "=")
		if !found {
			return errors.New("expected ID=OWNER")
		}
		draft.Transfers = append(draft.Transfers, wallet.DraftTransfer{Receipt: id, ToOwner: owner})
		return nil
	})
	command.Flags().Func("pay", "`FROM:TO:KIND:QUANTITY[:HOLDER]`: select FROM's cash or metal, or what it has locked to HOLDER, and give it to TO (repeatable)", func(text string) error {
		fields := strings.Split(text, ":")
		if len(fields) < 4 || len(fields) > 5 || slices.Contains(fields, "") {
			return errors.New("expected FROM:TO:KIND:QUANTITY or FROM:TO:KIND:QUANTITY:HOLDER")
		}
		fields = append(fields, "")
		draft.Payments = append(draft.Payments, wallet.Payment{FromOwner: fields[0], ToOwner: fields[1], Kind: fields[2], Quantity: fields[3], Holder: fields[4]})
		return nil
	})
	path := command.Flags().String("output", "", "order file to create")
	command.Flags().StringVar(&draft.Redeem, "redeem", "", "redeem the receipt with this `ID`; its owner, its issuer's operator and a lock's holder sign")
	command.Flags().StringVar(&draft.Split, "split", "", "split the receipt with this `ID`; its owner and a lock's holder sign")
	command.Flags().StringArrayVar(&draft.Quantities, "quantity", nil, "quantity of one output of --split (repeatable); the remainder is the last output")
	addListFlag(command, &draft.Lock, "lock", "lock the receipts with these comma-separated `IDs`; their owners sign")
	addLockFlags(command, &draft.LockTerms)
	addListFlag(command, &draft.Unlock, "unlock", "release the receipts with these `IDs`; their locks' holders sign")
	addListFlag(command, &draft.Freeze, "freeze", "freeze the receipts with these `IDs` under --reference; the authority signs")
	addListFlag(command, &draft.Unfreeze, "unfreeze", "unfreeze the receipts with these `IDs`; the authority signs")
	addListFlag(command, &draft.Reassign, "reassign", "give the frozen receipts with these `IDs` to --to-owner; the authority and their issuers' operators sign")
	command.Flags().StringVar(&draft.ToOwner, "to-owner", "", "new owner of --reassign")
	markFlagsRequired(command, "output")
	command.MarkFlagsOneRequired("transfer", "pay", "redeem", "split", "lock", "unlock", "freeze", "unfreeze", "reassign")
	command.MarkFlagsRequiredTogether("split", "quantity")
	command.MarkFlagsRequiredTogether("reassign", "to-owner")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, _ []string) error {
		if (draft.Transfers != nil || draft.Payments != nil) != (draft.ToLedger != "") {
			return newUsageError("--transfer and --pay need --to-ledger, and the other operations exclude it")
		}
		request, err := s.wallet.BuildDraft(ctx, &draft)
		if err != nil {
			return err
		}
		s.warnOfUnverifiedSearch(request)
		env.warnOfIgnoredFastFlag(draft.Fast, request)
		return env.saveOrder(s.client.Manifest(), request, *path, durable.CreateFile)
	})
}

func newOrderShowCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Show what a signature on an order file agrees to (offline)", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			manifest, request, err := env.loadOrder(arguments[0])
			if err != nil {
				return err
			}
			return env.printOrder(manifest, request)
		},
	}
}

func newOrderSignCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "sign FILE", Short: "Add the signature of an owner, a holder, a member, an operator or the authority to an order file (offline)", Args: cobra.ExactArgs(1)}
	keyName := command.Flags().String("key", "", "key or account to sign with; a sale needs it if the profile has several keys")
	path := command.Flags().String("output", "", "file to write (default: FILE)")
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	isCancellation := command.Flags().Bool("cancel", false, "sign the order's cancellation instead, as a member of an account; 'order cancel FILE' sends it")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		manifest, request, err := env.loadOrder(arguments[0])
		if err != nil {
			return err
		}
		keys := wallet.Wallet{Profile: env.getProfile()}
		sign, question := keys.SignDraft, "Sign this order?"
		if *isCancellation {
			sign, question = keys.SignCancellation, "Sign the cancellation of this order?"
		}
		if !*isConfirmed {
			if err := env.confirmOrder(manifest, request, question); err != nil {
				return err
			}
		}
		if err := sign(command.Context(), manifest, request, *keyName); err != nil {
			return err
		}
		return env.saveOrder(manifest, request, cmp.Or(*path, arguments[0]), durable.ReplaceFile)
	}
	return command
}

func newOrderSubmitCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "submit FILE", Short: "Submit an order file that all parties have signed", Args: cobra.ExactArgs(1)}
	isFast := addFastOutcomeFlag(command)
	return env.setSessionAction(command, defaultOrderTimeout, func(ctx context.Context, s *session, arguments []string) error {
		_, request, err := env.loadOrder(arguments[0])
		if err != nil {
			return err
		}
		if err := request.CheckSignatures(); err != nil {
			return err
		}
		request.Fast = *isFast && request.HasFastMode()
		env.warnOfIgnoredFastFlag(*isFast, request)
		return s.submitRequest(ctx, request)
	})
}

func (env *environment) loadOrder(path string) (*proof.Manifest, *client.Request, error) {
	manifest, err := env.getProfile().LoadManifest()
	if err != nil {
		return nil, nil, err
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	request, err := client.ParseOrderFile(manifest, encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, request, nil
}

func (env *environment) saveOrder(manifest *proof.Manifest, request *client.Request, path string, write func(string, []byte, os.FileMode) error) error {
	encoded, err := client.EncodeOrderFile(manifest.Network, request)
	if err != nil {
		return err
	}
	if err := write(path, encoded, 0o600); err != nil {
		return err
	}
	env.keepDraft(manifest.Network, request)
	return env.printOrder(manifest, request)
}

func (env *environment) confirmOrder(manifest *proof.Manifest, request *client.Request, question string) error {
	prompt := environment{directory: env.directory, stdout: env.stderr}
	if err := prompt.printOrder(manifest, request); err != nil {
		return err
	}
	fmt.Fprintf(env.stderr, "\n%s [y/N] ", question)
	answer, _ := bufio.NewReader(env.stdin).ReadString('\n') // An error leaves the answer "no".
	answer = strings.ToLower(strings.TrimSpace(answer))
	if answer != "y" && answer != "yes" {
		return errors.New("the order was not signed: answer y, or pass --yes")
	}
	return nil
}

func (env *environment) printOrder(manifest *proof.Manifest, request *client.Request) error {
	order, err := display.NewOrder(manifest, request)
	if err != nil {
		return err
	}
	return env.printResult(order, func(output io.Writer) {
		env.newDescriber(manifest).writeOrder(output, &order)
		if request.IsSearchUnverified {
			fmt.Fprintln(output, "\nUNVERIFIED: a ledger did not answer the search for the inputs. Check them with 'tessera show'.")
		}
		if order.IsEarlierRelease {
			fmt.Fprintln(output, "\nAn earlier release created this order. Unless 'tessera order status' shows that it is SAVED, create it again.")
		}
	})
}

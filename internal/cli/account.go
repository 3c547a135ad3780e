package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func init() { registerCommand(newAccountCommand) }

func newAccountCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "account", Short: "Manage owners for which M of N keys must sign"}
	command.AddCommand(newAccountCreateCommand(env), newAccountExportCommand(env), newAccountMigrateCommand(env),
		&cobra.Command{Use: "list", Short: "List the names, addresses and thresholds", Args: cobra.NoArgs, RunE: env.listAccounts},
		&cobra.Command{Use: "show ACCOUNT", Short: "Show the threshold and the members", Args: cobra.ExactArgs(1), RunE: env.showAccount},
		&cobra.Command{Use: "import NAME FILE", Short: "Save a definition that another profile has exported", Args: cobra.ExactArgs(2), RunE: env.importAccount})
	return command
}

func newAccountCreateCommand(env *environment) *cobra.Command {
	var definition wallet.AccountDefinition
	command := &cobra.Command{
		Use: "create NAME", Short: "Define an account (offline); an existing name is never replaced",
		Example: "  tessera account create treasury --threshold 2 --member alice --member bob --member carol",
	}
	command.Flags().IntVar(&definition.Threshold, "threshold", 0, "`count` of the members who must sign")
	addListFlag(command, &definition.Members, "member", "a member's `key`, by address or by the name of a key or contact (repeatable or comma-separated, up to 16)")
	markFlagsRequired(command, "threshold", "member")
	command.Args = cobra.MinimumNArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		// In "--member alice bob", bob is an argument.
		definition.Name, definition.Members = arguments[0], append(definition.Members, arguments[1:]...)
		account, err := (&wallet.Wallet{Profile: env.getProfile()}).CreateAccount(&definition)
		if err != nil {
			return err
		}
		env.printProgress("Give each member the file of 'tessera account export %s --output FILE'. Without the definition, their keys cannot sign for the account.", account.Name)
		return env.printAccount(account)
	}
	return command
}

func newAccountExportCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "export ACCOUNT", Short: "Write the definition, which has no secret, for another profile", Args: cobra.ExactArgs(1)}
	path := command.Flags().String("output", "", "account file to create")
	markFlagsRequired(command, "output")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		account, err := (&wallet.Wallet{Profile: env.getProfile()}).FindAccount(arguments[0])
		if err != nil {
			return err
		}
		if err := durable.CreateFile(*path, identity.EncodeAccount(account.Account), 0o644); err != nil {
			return err
		}
		return env.printAccount(account)
	}
	return command
}

func (env *environment) importAccount(_ *cobra.Command, arguments []string) error {
	definition, err := identity.ReadAccountFile(arguments[1])
	if err != nil {
		return err
	}
	account := identity.NamedAccount{Name: arguments[0], Account: definition}
	if err := env.getProfile().AddAccount(account); err != nil {
		return err
	}
	return env.printAccount(account)
}

func (env *environment) showAccount(_ *cobra.Command, arguments []string) error {
	account, err := (&wallet.Wallet{Profile: env.getProfile()}).FindAccount(arguments[0])
	if err != nil {
		return err
	}
	return env.printAccount(account)
}

func (env *environment) printAccount(account identity.NamedAccount) error {
	result := display.NewAccounts(account)[0]
	return env.printResult(result, func(output io.Writer) {
		rows := [][]string{{"Name", result.Name}, {"Address", result.Address.String()}, {"Threshold", describeThreshold(&result)}}
		names := env.newDescriber(nil).keyNames
		for _, member := range result.Members {
			rows = append(rows, []string{"Member", fmt.Sprintf("%v  %s", member, names[member.PublicKey()])})
		}
		writeTable(output, nil, rows)
	})
}

func describeThreshold(account *display.Account) string {
	return fmt.Sprintf("%d of %d", account.Threshold, len(account.Members))
}

func (env *environment) listAccounts(*cobra.Command, []string) error {
	accounts, err := env.getProfile().ListAccounts()
	if err != nil {
		return err
	}
	results := display.NewAccounts(accounts...)
	return env.printResult(map[string]any{"accounts": results}, func(output io.Writer) {
		var rows [][]string
		for _, account := range results {
			rows = append(rows, []string{account.Name, account.Address.String(), describeThreshold(&account)})
		}
		writeTable(output, []string{"NAME", "ADDRESS", "THRESHOLD"}, rows)
	})
}

package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/gateway"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

func newTokenCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Manage gateway tokens that are limited to some keys or to reads"}
	command.AddCommand(newTokenCreateCommand(env), newTokenListCommand(env), newTokenRevokeCommand(env))
	return command
}

func newTokenCreateCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME", Short: "Create a token and print it once", Args: cobra.ExactArgs(1),
		Example: "  tessera gateway token create copper-desk --keys alice,bob\n  tessera gateway token create dashboard --read-only",
	}
	keyNames := command.Flags().StringSlice("keys", nil, "`names` of the only keys or accounts that the token may sign with, list and follow")
	isReadOnly := command.Flags().Bool("read-only", false, "deny everything that signs or submits")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if len(*keyNames) == 0 && !*isReadOnly {
			return newUsageError("expected --keys with at least one name, or --read-only")
		}
		profile := env.getProfile()
		keys := wallet.Wallet{Profile: profile}
		description := gateway.LimitedToken{Name: arguments[0], TokenLimits: gateway.TokenLimits{IsReadOnly: *isReadOnly}}
		for _, name := range *keyNames {
			key, err := keys.FindOwnKey(name)
			if err != nil {
				return err
			}
			description.Keys = append(description.Keys, key)
		}
		token, err := gateway.NewTokenStore(profile).CreateToken(description)
		if err != nil {
			return err
		}
		return env.printResult(map[string]string{"name": description.Name, "token": token}, func(output io.Writer) { fmt.Fprintln(output, token) })
	}
	return command
}

func newTokenListCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the limited tokens", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			tokens, err := gateway.NewTokenStore(env.getProfile()).ListTokens()
			if err != nil {
				return err
			}
			var rows [][]string
			for _, token := range tokens {
				var addresses []string
				for _, key := range token.Keys {
					addresses = append(addresses, key.Address().String())
				}
				rows = append(rows, []string{token.Name, strconv.FormatBool(token.IsReadOnly), cmp.Or(strings.Join(addresses, ", "), "all")})
			}
			return env.printResult(map[string]any{"tokens": tokens}, func(output io.Writer) {
				writeTable(output, []string{"NAME", "READ-ONLY", "KEYS"}, rows)
			})
		},
	}
}

func newTokenRevokeCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use: "revoke NAME", Short: "Revoke a token, also in running gateways", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			name := arguments[0]
			if err := gateway.NewTokenStore(env.getProfile()).RevokeToken(name); err != nil {
				return err
			}
			return env.printResult(map[string]string{"revoked": name}, func(output io.Writer) { fmt.Fprintf(output, "Revoked token %q.\n", name) })
		},
	}
}

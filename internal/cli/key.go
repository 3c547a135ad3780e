package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newKeyCommand) }

type keyResult struct {
	Name      string            `json:"name"`
	PublicKey receipt.PublicKey `json:"public_key"`
}

func newKeyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Manage the signing keys of the profile"}
	command.AddCommand(&cobra.Command{
		Use: "create NAME", Short: "Generate a key; an existing one is never replaced", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			key, err := identity.Profile{Directory: env.directory}.CreateKey(arguments[0])
			if err != nil {
				return err
			}
			result := keyResult{Name: arguments[0], PublicKey: identity.GetPublicKey(key)}
			return env.printResult(result, func(output io.Writer) { writeKeys(output, result) })
		},
	}, &cobra.Command{
		Use: "list", Short: "List the names and public keys", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			keys, err := identity.Profile{Directory: env.directory}.ListKeys()
			if err != nil {
				return err
			}
			results := make([]keyResult, len(keys))
			for index, named := range keys {
				results[index] = keyResult{Name: named.Name, PublicKey: identity.GetPublicKey(named.Key)}
			}
			return env.printResult(map[string]any{"keys": results}, func(output io.Writer) { writeKeys(output, results...) })
		},
	})
	return command
}

func writeKeys(output io.Writer, keys ...keyResult) {
	rows := make([][]string, len(keys))
	for index, key := range keys {
		rows[index] = []string{key.Name, key.PublicKey.String()}
	}
	writeTable(output, []string{"NAME", "PUBLIC KEY"}, rows)
}

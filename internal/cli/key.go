package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newKeyCommand) }

func newKeyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Manage the signing keys of the profile"}
	command.AddCommand(newRemoteKeyCommand(env), &cobra.Command{
		Use: "create NAME", Short: "Generate a key; an existing one is never replaced", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			key, err := env.getProfile().CreateKey(arguments[0])
			if err != nil {
				return err
			}
			result := display.NewKey(arguments[0], identity.GetPublicKey(key))
			return env.printResult(result, func(output io.Writer) { writeKeys(output, result) })
		},
	}, &cobra.Command{
		Use: "list", Short: "List the names and addresses", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			keys, err := env.getProfile().ListPublicKeys()
			if err != nil {
				return err
			}
			results := display.NewKeys(keys...)
			return env.printResult(map[string]any{"keys": results}, func(output io.Writer) { writeKeys(output, results...) })
		},
	})
	return command
}

func writeKeys(output io.Writer, keys ...display.Key) {
	rows := make([][]string, len(keys))
	for index, key := range keys {
		rows[index] = []string{key.Name, key.Address.String()}
	}
	writeTable(output, []string{"NAME", "ADDRESS"}, rows)
}

// parseValidKey parses the hexadecimal key of a replica or a client certificate.
func parseValidKey(text string) (receipt.PublicKey, error) {
	publicKey, err := receipt.ParsePublicKey(text)
	if err != nil {
		return publicKey, err
	}
	return publicKey, publicKey.ValidateSingle()
}

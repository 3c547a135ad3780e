package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newContactCommand) }

func newContactCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "contact", Short: "Give names to other owners' addresses"}
	command.AddCommand(newAddContactCommand(env),
		&cobra.Command{Use: "list", Short: "List the names and addresses", Args: cobra.NoArgs, RunE: env.listContacts},
		&cobra.Command{Use: "remove NAME", Short: "Delete a contact", Args: cobra.ExactArgs(1), RunE: env.removeContact})
	return command
}

func newAddContactCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME ADDRESS", Aliases: []string{"import"}, Short: "Save an address; an existing name is never replaced", Args: cobra.ExactArgs(2),
	}
	isHexadecimal := command.Flags().Bool("hex", false, "ADDRESS is a hexadecimal public key; a wrong digit in it can go undetected and lose receipts")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		contact := identity.Contact{Name: arguments[0]}
		decode := (*receipt.Address)(&contact.PublicKey).UnmarshalText
		if *isHexadecimal {
			decode = contact.PublicKey.UnmarshalText
		}
		if err := decode([]byte(arguments[1])); err != nil {
			return newUsageError("%w (--hex selects a hexadecimal public key)", err)
		}
		if err := env.getProfile().AddContact(contact); err != nil {
			return err
		}
		result := display.NewKey(contact.Name, contact.PublicKey)
		return env.printResult(result, func(output io.Writer) { writeKeys(output, result) })
	}
	return command
}

func (env *environment) listContacts(*cobra.Command, []string) error {
	contacts, err := env.getProfile().ListContacts()
	if err != nil {
		return err
	}
	results := make([]display.Key, len(contacts))
	for index, contact := range contacts {
		results[index] = display.NewKey(contact.Name, contact.PublicKey)
	}
	return env.printResult(map[string]any{"contacts": results}, func(output io.Writer) { writeKeys(output, results...) })
}

func (env *environment) removeContact(_ *cobra.Command, names []string) error {
	if err := env.getProfile().RemoveContact(names[0]); err != nil {
		return err
	}
	return env.printResult(map[string]any{"removed": names[0]}, func(output io.Writer) { fmt.Fprintf(output, "Removed contact %s.\n", names[0]) })
}

package cli

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/commandsigner"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

const defaultSignerTimeout = 10 * time.Second

func newRemoteKeyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "add-remote NAME PUBLIC_KEY -- COMMAND...", Short: "Add a key for which a command signs, such as the client of a hardware security module", Args: cobra.MinimumNArgs(3),
		Example: "  tessera key add-remote dealer $PUBLIC_KEY -- /usr/local/bin/hsm-sign --label dealer",
	}
	command.Long = command.Short + ".\nPUBLIC_KEY is an address or hexadecimal. COMMAND reads 32 bytes from standard input, and writes their Ed25519\n" +
		"signature as 64 bytes, hexadecimal or Base64. It runs in the profile directory, and once now as a test."
	timeout := command.Flags().Duration("signer-timeout", defaultSignerTimeout, "how long one signature may take")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key := identity.RemoteKey{Contact: identity.Contact{Name: arguments[0]}, Command: arguments[2:], Timeout: *timeout}
		if key.Timeout <= 0 {
			return newUsageError("--signer-timeout is %v, expected a positive duration", key.Timeout)
		}
		if key.PublicKey.UnmarshalText([]byte(arguments[1])) != nil {
			if err := (*receipt.Address)(&key.PublicKey).UnmarshalText([]byte(arguments[1])); err != nil {
				return newUsageError("PUBLIC_KEY is neither 64 hexadecimal digits nor an address: %w", err)
			}
		}
		// An absolute path means the same program in every working directory and with every PATH.
		program, lookupError := exec.LookPath(key.Command[0])
		program, pathError := filepath.Abs(program)
		if err := cmp.Or(key.PublicKey.ValidateSingle(), lookupError, pathError); err != nil {
			return err
		}
		key.Command[0] = program
		signer := client.NewRemoteSigner(key.PublicKey, commandsigner.New(key.Command, env.getProfile().Directory, key.Timeout).SignDigest)
		if _, err := client.SignDigest(command.Context(), signer, sha256.Sum256([]byte("tessera/signer-test\x00"+rand.Text()))); err != nil {
			return fmt.Errorf("the key is not added, because a test signature failed: %w", err)
		}
		if err := env.getProfile().AddRemoteKey(key); err != nil {
			return err
		}
		result := display.NewKey(key.Name, key.PublicKey)
		return env.printResult(result, func(output io.Writer) { writeKeys(output, result) })
	}
	return command
}

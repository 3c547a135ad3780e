package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/common/buildinfo"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func init() { registerCommand(newVersionCommand) }

type versionResult struct {
	Version   string `json:"version"`
	Revision  string `json:"revision,omitempty"`
	Protocol  string `json:"protocol"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func newVersionCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			result := readVersion()
			return env.printResult(result, func(output io.Writer) {
				fmt.Fprintf(output, "tessera %s, protocol %s, %s %s\n", result.Version, result.Protocol, result.GoVersion, result.Platform)
			})
		},
	}
}

func readVersion() versionResult {
	result := versionResult{
		Version: buildinfo.GetVersion(), Protocol: identity.ProtocolReplica,
		GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
	}
	if build, found := debug.ReadBuildInfo(); found {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				result.Revision = setting.Value
			}
		}
	}
	return result
}

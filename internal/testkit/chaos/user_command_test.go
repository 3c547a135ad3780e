package chaos

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/cli"
)

// requireOutput runs a tessera command in the script's profile, and requires that it succeeds and prints expected.
func (s *lieScript) requireOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	var output strings.Builder
	exitCode := cli.Run(s.ctx, append(arguments, "--dir", s.ProfileDirectory), nil, &output, t.Output())
	if exitCode != 0 || !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
		t.Fatalf("%v has exit code %d, expected 0 and %q in:\n%s", arguments, exitCode, expected, &output)
	}
}

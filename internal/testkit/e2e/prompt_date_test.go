package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The example checks each of its own steps. It is not parallel, because its 40 replicas would delay the other tests.
func TestPromptDateExample(t *testing.T) {
	command := exec.CommandContext(t.Context(), "../../../examples/prompt-date/run.sh")
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "PATH="+filepath.Dir(executablePath)+string(os.PathListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, expected := range []string{"lots locked to the house: 10000", "saved trades: 500", "differences: 0"} {
		requireContains(t, string(output), expected)
	}
}

// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// childVariable holds the name of the test that a child process runs unmarked.
const childVariable = "TESSERA_KNOWN_BUG"

// ExpectFailure runs test in a child process, so that test may also panic. It fails t unless
// test fails with output that matches the regular expression expectedOutput. The child repeats
// whatever t does before this call, so all set-up belongs in test.
func ExpectFailure(t *testing.T, expectedOutput string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		test(t)
		return
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern, "-test.timeout", "5m")
	child.Env = append(os.Environ(), childVariable+"="+t.Name())
	output, exitErr := child.CombinedOutput()
	if err := checkFailure(expectedOutput, output, exitErr); err != nil {
		t.Fatal(err)
	}
}

func checkFailure(expectedOutput string, output []byte, exitErr error) error {
	if exitErr == nil {
		return fmt.Errorf("the test passed, expected a failure that matches %q; remove ExpectFailure and its entry in docs/known-issues.md, upgrading.md or trust-model.md", expectedOutput)
	}
	if !regexp.MustCompile(expectedOutput).Match(output) {
		return fmt.Errorf("the test ended with %w, but its output does not match %q:\n%.4000s", exitErr, expectedOutput, output)
	}
	return nil
}

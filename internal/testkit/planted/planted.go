// Package planted shows that tests can fail. It runs them against a source
// substitution, applied with `go test -overlay`, so no bug enters the tree.
package planted

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// EnableVariable names the environment variable that makes Run compile and run
// each bug. Without it, Run only checks that each substitution still applies.
const EnableVariable = "TESSERA_PLANTED_BUGS"

// Bug is one substitution and the test that must catch it.
type Bug struct {
	Name string
	// File is relative to the calling test's directory. It must contain Old exactly once.
	File, Old, New string
	// TestArguments follow `go test`, in the calling test's directory.
	TestArguments []string
	// ExpectedOutput is a regular expression that the failed test must print.
	ExpectedOutput string
}

// Run checks each of bugs in a subtest.
func Run(t *testing.T, bugs []Bug) {
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			overlayPath, err := bug.writeOverlay(t)
			if err != nil {
				t.Fatal(err)
			}
			if os.Getenv(EnableVariable) == "" {
				t.Skipf("set %s=1 to compile and run the planted bug", EnableVariable)
			}
			arguments := append([]string{"test", "-vet=off", "-count=1", "-overlay", overlayPath}, bug.TestArguments...)
			output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			match := regexp.MustCompile(".*(" + bug.ExpectedOutput + ").*").Find(output)
			if !strings.Contains(string(output), "--- FAIL") || match == nil {
				t.Fatalf("expected a test failure that matches %q, got:\n%.4000s", bug.ExpectedOutput, output)
			}
			t.Logf("caught: %.300s", strings.TrimSpace(string(match)))
		})
	}
}

func (b Bug) writeOverlay(t *testing.T) (overlayPath string, err error) {
	source, err := os.ReadFile(b.File)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), b.Old); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once", b.File, b.Old, count)
	}
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, "source.go"), filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(sourcePath, []byte(strings.Replace(string(source), b.Old, b.New, 1)), 0o600); err != nil {
		return "", err
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {b.File: sourcePath}})
	if err != nil {
		return "", err
	}
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

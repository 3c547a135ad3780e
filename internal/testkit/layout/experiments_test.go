package layout_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

var baseCommitPattern = regexp.MustCompile(`^Base commit: ([0-9a-f]{7,40})\n`)

func TestExperimentsApplyToTheirBaseCommits(t *testing.T) {
	t.Chdir("../../..")
	t.Setenv("GIT_INDEX_FILE", filepath.Join(t.TempDir(), "index"))
	isShallow, err := exec.Command("git", "rev-parse", "--is-shallow-repository").Output()
	if err != nil || string(isShallow) != "false\n" {
		t.Skip("the test needs the complete Git history")
	}
	patchPaths, err := filepath.Glob("experiments/*/*.patch")
	if err != nil || len(patchPaths) == 0 {
		t.Fatalf("found %d patches, error: %v", len(patchPaths), err)
	}
	for _, patchPath := range patchPaths {
		patch, err := os.ReadFile(patchPath)
		if err != nil {
			t.Fatal(err)
		}
		match := baseCommitPattern.FindSubmatch(patch)
		if match == nil {
			t.Errorf("%s: expected the first line \"Base commit: HASH\"", patchPath)
			continue
		}
		for _, arguments := range [][]string{{"read-tree", string(match[1])}, {"apply", "--cached", "--check", patchPath}} {
			if output, err := exec.Command("git", arguments...).CombinedOutput(); err != nil {
				t.Errorf("%s: git %s: %v\n%s", patchPath, arguments[0], err, output)
			}
		}
	}
}

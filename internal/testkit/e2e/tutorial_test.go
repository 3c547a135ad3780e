package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/devnet"
)

func TestTutorialWorksAsWritten(t *testing.T) {
	t.Parallel()
	tutorial, err := os.ReadFile("../../../docs/tutorial.md")
	requireNoError(t, err)
	blocks := map[string][]string{}
	for _, match := range regexp.MustCompile("(?s)```(sh|text)\n(.*?)```").FindAllStringSubmatch(string(tutorial), -1) {
		blocks[match[1]] = append(blocks[match[1]], match[2])
	}
	command := exec.CommandContext(newContext(t), "sh", "-euc", strings.Join(blocks["sh"], ""))
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "TESSERA_DIR=", "PATH="+filepath.Dir(executablePath)+":"+os.Getenv("PATH"))
	stopDevnetAfterTest(profile{t: t, directory: filepath.Join(command.Dir, ".tessera")}, devnet.LoopbackHost)
	output, err := command.CombinedOutput()
	for _, expected := range append(blocks["text"], "exit code 3") {
		requireContains(t, string(output), expected)
	}
	requireNoError(t, err)
}

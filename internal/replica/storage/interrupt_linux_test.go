package storage_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestInterruptedSyncIsRepeated runs another test in a child process, in which every second fdatasync fails.
func TestInterruptedSyncIsRepeated(t *testing.T) {
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skipf("strace cannot trace a child process: %v", err)
	}
	output, err := exec.Command("strace", "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EINTR:when=1+2",
		os.Args[0], "-test.run", "^TestBufferedAndDirectIOShareOneDirectory$").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "INJECTED") {
		t.Fatalf("error is %v, expected a pass with injected errors:\n%s", err, output[max(len(output)-1000, 0):])
	}
}

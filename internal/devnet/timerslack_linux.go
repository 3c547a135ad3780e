package devnet

import (
	"fmt"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack lets the kernel delay a child's timers. Each Go runtime polls every
// 20 microseconds after a wake-up, which is costly once a machine has many more
// processes than cores (journal/transport.md).
const timerSlack = 3 * time.Millisecond

// startCommand starts command with timerSlack, which it inherits from this thread.
func startCommand(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil {
		return fmt.Errorf("set timer slack: %w", err)
	}
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // Zero restores the default.
	return command.Start()
}

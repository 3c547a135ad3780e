package cli

import (
	"os/signal"
	"syscall"

	"github.com/tevora-clearing/tessera/internal/common/logqueue"
)

// startServiceLog lets a long-running command outlive a reader of standard error that stalls or exits.
func (env *environment) startServiceLog() {
	signal.Ignore(syscall.SIGPIPE) // Go raises it for descriptors 1 and 2 even if the parent ignores it.
	env.logQueue = logqueue.StartWriter(env.stderr)
	env.stderr = env.logQueue
}

func (env *environment) closeServiceLog() {
	if env.logQueue != nil {
		env.logQueue.Close()
	}
}

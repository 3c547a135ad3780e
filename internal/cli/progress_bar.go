package cli

import (
	"time"

	"github.com/schollz/progressbar/v3"
)

// startProgressBar shows progress on standard error. A total of -1 counts an
// unknown number of bytes.
func (env *environment) startProgressBar(description string, total int) (addProgress func(count int), endProgress func()) {
	bar := progressbar.NewOptions(total,
		progressbar.OptionSetWriter(env.stderr), progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(), progressbar.OptionShowBytes(total < 0), progressbar.OptionShowTotalBytes(total >= 0),
		progressbar.OptionThrottle(time.Second), progressbar.OptionSetSpinnerChangeInterval(0))
	// A failure to show progress must not fail the operation.
	return func(count int) { _ = bar.Add(count) }, func() { env.printProgress("") }
}

// Command tessera runs and uses a Tessera network.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/tevora-clearing/tessera/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one terminates the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

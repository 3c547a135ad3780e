// Command tessera-chaos tests a temporary Tessera network under injected faults.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one terminates the process.
	context.AfterFunc(ctx, stop)
	os.Exit(chaos.Main(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
)

// The ranks of the standard workload.
const (
	busiestLedger label.LedgerID = iota
	secondLedger
)

const (
	// directoryVariable selects the devnet, and marks the processes that a sample counts.
	directoryVariable   = "TESSERA_DIR"
	certificateLifetime = 7 * 24 * time.Hour
	recoveryTimeout     = 5 * time.Minute
)

// network is the devnet that all scenarios of a run share.
type network struct {
	*chaos.Cluster
	// objects is nil without flag -bucket.
	objects   *objectStorage
	isStarted bool
	exitCount int
	// traceCount counts the traces so far, and transferCount their timed transfers.
	traceCount, transferCount uint64
	// generatorFlags are further flags of 'bench run' in the current scenario.
	generatorFlags string
	// capacity is the result of the last search.
	capacity     int
	firstOrder   lookupTarget
	firstLookups map[string]float64
}

func newCommand(ctx context.Context, arguments string) *exec.Cmd {
	command := exec.CommandContext(ctx, *binaryPath, strings.Fields(arguments)...)
	command.Stderr = os.Stderr
	return command
}

// newPinnedCommand is newCommand on the CPU list cpus of taskset, unless that is empty.
func newPinnedCommand(ctx context.Context, cpus, arguments string) *exec.Cmd {
	command := newCommand(ctx, arguments)
	if cpus != "" {
		command = exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", cpus}, command.Args...)...)
		command.Stderr = os.Stderr
	}
	return command
}

func (n *network) startProcesses(ctx context.Context, parent string) error {
	directory := filepath.Join(parent, "devnet")
	if err := os.Setenv(directoryVariable, directory); err != nil {
		return err
	}
	flags := *devnetFlags
	if *usesBucket {
		objects, err := startObjectStorage(ctx, filepath.Join(parent, "bucket"))
		if err != nil {
			return err
		}
		n.objects, flags = objects, flags+" --archive-url "+objects.proxy.FormatURL("measure")
	}
	n.isStarted = true
	// The policy is explicit, because its default differs between versions.
	err := newPinnedCommand(ctx, *devnetCPUs, fmt.Sprintf("devnet up --detach --require-confirmed --ledgers %d %s", *ledgerCount, flags)).Run()
	if err != nil {
		return err
	}
	opened, err := devnet.Open(directory)
	if err != nil {
		return err
	}
	opened.Executable = *binaryPath
	n.Cluster = chaos.AttachCluster(opened)
	return nil
}

func (n *network) stopProcesses() error {
	if n.objects != nil {
		defer n.objects.stop()
	}
	if !n.isStarted {
		return nil
	}
	return newCommand(context.Background(), "devnet down").Run()
}

// newParticipant returns a driver with a certificate of its own, so that it does
// not share the load generator's quotas. The caller closes its client.
func (n *network) newParticipant(name string) (*driver.Driver, error) {
	authorityKey, err := identity.Profile{Directory: n.Directory}.LoadKey(identity.AuthorityKeyName)
	if err != nil {
		return nil, err
	}
	key := identity.GenerateKey()
	certificate, err := identity.IssueCertificate(authorityKey, identity.Client{
		Network: n.Manifest.Network, Name: name, Role: identity.RoleParticipant,
		PublicKey: identity.GetPublicKey(key), Expiry: time.Now().Add(certificateLifetime),
	})
	if err != nil {
		return nil, err
	}
	sdk, err := client.New(client.Config{Manifest: n.Manifest, Certificate: certificate, Key: key})
	return driver.New(sdk, n.Directory), err
}

// sumViews adds the highest view of each ledger, so its growth counts the view changes.
func (n *network) sumViews(ctx context.Context) (sum int) {
	views := map[label.LedgerID]uint64{}
	for _, status := range n.GetStatus(ctx) {
		views[status.Ledger] = max(views[status.Ledger], status.View)
	}
	for _, view := range views {
		sum += int(view)
	}
	return sum
}

// recoverReplicas restarts the replicas that have exited by themselves, and waits until all are ready.
func (n *network) recoverReplicas(ctx context.Context) (newExitCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	exits, err := n.RestartExited()
	newExitCount, n.exitCount = len(exits)-n.exitCount, len(exits)
	return newExitCount, errors.Join(err, n.WaitUntilReady(ctx))
}

func convertSeconds(seconds int) time.Duration { return time.Duration(seconds) * time.Second }

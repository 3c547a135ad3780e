package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newDevnetCommand) }

// devnetCommand holds the flags of the devnet subcommands.
type devnetCommand struct {
	env     *environment
	host    string
	options devnet.Options
}

func newDevnetCommand(env *environment) *cobra.Command {
	c := &devnetCommand{env: env}
	command := &cobra.Command{Use: "devnet", Short: "Run a network whose keys are all in the profile directory"}
	command.PersistentFlags().StringVar(&c.host, "host", devnet.LoopbackHost, "this machine's name in 'devnet plan'")
	command.AddCommand(c.newUpCommand(), c.newPlanCommand(), c.newAdoptCommand(),
		&cobra.Command{Use: "status", Short: "Show each replica's process and readiness", Args: cobra.NoArgs, RunE: c.runStatus},
		&cobra.Command{Use: "down", Short: "Stop the processes and keep their data", Args: cobra.NoArgs, RunE: c.runDown})
	return command
}

func (c *devnetCommand) addCreationFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&c.options.LedgerCount, "ledgers", 4, "number of ledgers, each of four replicas")
	addPolicyFlags(command, &c.options.Policies, proof.DefaultPolicies())
	addNoticePeriodFlag(command, &c.options.NoticePeriod)
	flags.Var(&c.options.RetentionSize, "retention-size", "archive size per replica above which old history is deleted, such as 256MiB; with --archive-url, only its local copy is (default: keep all, or 10GiB)")
	flags.StringVar(&c.options.ArchiveURL, "archive-url", "", "object storage for all history: s3://BUCKET/PREFIX?endpoint=URL or file:///DIRECTORY")
	flags.BoolVar(&c.options.BufferedIO, "buffered-io", false, "use the page cache instead of direct I/O for logs and snapshots")
	flags.StringVar(&c.options.DataRoot, "data-root", "", "parent of the data directories (default: DIR/data)")
	flags.IntVar(&c.options.BasePort, "base-port", 0, "first of two ports per replica (default: free ports for 'up', 7000 for 'plan')")
}

func (c *devnetCommand) newUpCommand() *cobra.Command {
	var detach, createData bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up",
		Short: "Create the network if needed, and start each process that is not running",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := c.openOrCreateNetwork(command)
			if err == nil && createData {
				err = network.CreateDataDirectories()
			}
			if err != nil {
				return err
			}
			err = c.startNetwork(command.Context(), network, timeout)
			if detach {
				return err
			}
			if err == nil {
				c.env.printProgress("Press Ctrl-C to stop the network.")
				<-command.Context().Done()
			}
			return errors.Join(err, network.Stop())
		},
	}
	c.addCreationFlags(command)
	command.Flags().BoolVar(&detach, "detach", false, "return once every ledger is ready, and leave the network running")
	command.Flags().BoolVar(&createData, "create", false, "create this host's data directories; only for the first start after 'devnet plan'")
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait for readiness")
	return command
}

func (c *devnetCommand) newPlanCommand() *cobra.Command {
	const defaultBasePort = 7000
	var sites []string
	command := &cobra.Command{
		Use:   "plan --hosts HOST,... [--hosts HOST,...]",
		Short: "Lay a new network out over several hosts",
		Long: "Lay a new network out over several hosts. Each --hosts flag lists one site. Ledgers are assigned\n" +
			"to the sites round-robin. Copy the profile directory to every host, and run there, on all hosts at once:\n\n" +
			"  tessera devnet up --host HOST --create --detach",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			for _, site := range sites {
				c.options.Sites = append(c.options.Sites, strings.Fields(strings.ReplaceAll(site, ",", " ")))
			}
			c.options.BasePort = cmp.Or(c.options.BasePort, defaultBasePort)
			network, err := c.createNetwork()
			if err != nil {
				return err
			}
			return c.env.printManifest(network.Manifest)
		},
	}
	c.addCreationFlags(command)
	command.Flags().StringArrayVar(&sites, "hosts", nil, "comma-separated hosts of one site; repeat for each site")
	markFlagsRequired(command, "hosts")
	return command
}

func (c *devnetCommand) createNetwork() (network *devnet.Network, err error) {
	if c.options.LedgerCount < 1 || c.options.LedgerCount > label.MaxLedgers {
		return nil, newUsageError("--ledgers is %d, expected 1 to %d", c.options.LedgerCount, label.MaxLedgers)
	}
	if err := c.checkArchiveURL(); err != nil {
		return nil, err
	}
	if c.options.DataRoot != "" {
		c.options.DataRoot, err = filepath.Abs(c.options.DataRoot)
		if err != nil {
			return nil, err
		}
	}
	c.env.printProgress("Creating %d ledgers in %s", c.options.LedgerCount, c.env.directory)
	return devnet.Create(c.env.directory, c.options)
}

// checkArchiveURL precedes every message that quotes the flag.
func (c *devnetCommand) checkArchiveURL() error {
	if _, err := objectstore.ParseLocation(c.options.ArchiveURL); c.options.ArchiveURL != "" && err != nil {
		return newUsageError("--archive-url: %v", err)
	}
	return nil
}

func (c *devnetCommand) openNetwork() (*devnet.Network, error) {
	network, err := devnet.Open(c.env.directory)
	if err != nil {
		return nil, err
	}
	network.Host = c.host
	if len(network.ListReplicas()) == 0 {
		return nil, newUsageError("--host is %q, but the devnet in %s has no replica on that host", c.host, c.env.directory)
	}
	return network, nil
}

// openOrCreateNetwork refuses flags that an existing network would ignore.
func (c *devnetCommand) openOrCreateNetwork(command *cobra.Command) (*devnet.Network, error) {
	if err := c.checkArchiveURL(); err != nil {
		return nil, err
	}
	network, err := c.openNetwork()
	if errors.Is(err, fs.ErrNotExist) && c.host == devnet.LoopbackHost {
		return c.createNetwork()
	}
	if err != nil {
		return nil, err
	}
	config, err := network.LoadConfig(network.ListReplicas()[0])
	if err != nil {
		return nil, err
	}
	first := &network.Manifest.Ledgers[0]
	_, basePort, _ := net.SplitHostPort(first.Replicas[0].Address)
	dataRoot, _ := filepath.Abs(c.options.DataRoot)
	for name, isEqual := range map[string]bool{
		"ledgers":           c.options.LedgerCount == len(network.Manifest.Ledgers),
		"endorse":           c.options.Policies.ManualEndorsement == first.Policies.ManualEndorsement,
		"require-confirmed": c.options.Policies.RequireConfirmed == first.Policies.RequireConfirmed,
		"notice-period":     (c.options.NoticePeriod + time.Second - 1).Truncate(time.Second) == network.Manifest.GetNoticePeriod(),
		"retention-size":    c.options.RetentionSize == config.RetentionSize,
		"archive-url":       c.options.ArchiveURL == config.ArchiveURL,
		"buffered-io":       c.options.BufferedIO == config.BufferedIO,
		"data-root":         dataRoot == filepath.Dir(config.DataDirectory),
		"base-port":         strconv.Itoa(c.options.BasePort) == basePort,
	} {
		if flag := command.Flag(name); flag.Changed && !isEqual {
			return nil, newUsageError("--%s is %s, but the devnet of %d ledgers in %s was created with another value; omit the flag or use another --dir",
				name, flag.Value, len(network.Manifest.Ledgers), c.env.directory)
		}
	}
	return network, nil
}

func (c *devnetCommand) startNetwork(ctx context.Context, network *devnet.Network, timeout time.Duration) error {
	startContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.env.printProgress("Waiting for %d replicas", len(network.ListReplicas()))
	network.AuditorArguments = []string{"audit"}
	if err := network.Start(startContext); err != nil {
		return err
	}
	replicas := network.GetStatus(ctx)
	return c.env.printResult(map[string]any{"replicas": replicas, "auditors": network.ListAuditors()}, func(output io.Writer) {
		fmt.Fprintf(output, "%d replicas are ready. The profile directory is %s\n", len(replicas), c.env.directory)
	})
}

func (c *devnetCommand) runStatus(command *cobra.Command, _ []string) error {
	network, err := c.openNetwork()
	if err != nil {
		return err
	}
	replicas := network.GetStatus(command.Context())
	return c.env.printResult(map[string]any{"replicas": replicas, "auditors": network.ListAuditors()}, func(output io.Writer) {
		var rows [][]string
		for _, status := range replicas {
			rows = append(rows, []string{
				status.String(), network.Manifest.Ledgers[status.Ledger].Operator, strconv.Itoa(status.PID),
				strconv.FormatUint(status.Height, 10), describeReadiness(status.Ready, status.Leader, status.Cause),
			})
		}
		writeTable(output, []string{"REPLICA", "OPERATOR", "PID", "HEIGHT", "STATE"}, rows)
		for _, auditor := range network.ListAuditors() {
			if auditor.PID == 0 {
				fmt.Fprintf(output, "Auditor %d is not running.\n", auditor.Index)
			}
		}
	})
}

func describeReadiness(isReady, isLeader bool, cause string) string {
	switch {
	case !isReady:
		return "not ready: " + cause
	case isLeader:
		return "ready, leader"
	}
	return "ready"
}

func (c *devnetCommand) runDown(command *cobra.Command, _ []string) error {
	network, err := c.openNetwork()
	if err == nil {
		err = network.Stop()
	}
	if err != nil {
		return err
	}
	return c.env.printResult(map[string]any{"replicas": network.GetStatus(command.Context())}, func(output io.Writer) {
		fmt.Fprintln(output, "The network is stopped. Its data is kept.")
	})
}

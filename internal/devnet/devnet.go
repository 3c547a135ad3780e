// Package devnet creates a network whose keys are all in one directory, and
// runs its processes. The directory is also a profile (identity.Profile):
//
//	replicas/L-R/   key, configuration, log and process ID of replica R of ledger L
//	data/L-R/       its data directory, unless Options.DataRoot is set
//	auditors/N/     log and process ID of an auditor
package devnet

import (
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// LoopbackHost is the host of every replica of a network on one machine.
const LoopbackHost = "127.0.0.1"

// Network is a devnet directory. Its methods are safe for concurrent use, also
// by several processes.
type Network struct {
	Directory string
	Manifest  *proof.Manifest
	// Host selects the replicas that the methods start, stop and report.
	Host string
	// Executable is the program that runs a replica. It defaults to this one.
	Executable string
	// ReplicaArguments precede the path of the replica's configuration file.
	ReplicaArguments []string
	// AuditorArguments precede the flags of "tessera audit". If they are nil,
	// Start runs no auditors.
	AuditorArguments []string

	genesis *proof.Manifest
}

// Open returns the devnet in directory. If there is none, the error matches
// fs.ErrNotExist.
func Open(directory string) (*Network, error) {
	manifest, err := identity.Profile{Directory: directory}.LoadManifest()
	if err != nil {
		return nil, err
	}
	genesis, err := identity.ReadManifestFile(filepath.Join(directory, genesisFileName))
	if err != nil {
		return nil, fmt.Errorf("%s is a profile but not a devnet: %s", directory, err.Error())
	}
	return newNetwork(directory, genesis, manifest)
}

func newNetwork(directory string, genesis, manifest *proof.Manifest) (*Network, error) {
	absoluteDirectory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	return &Network{
		Directory: absoluteDirectory, Manifest: manifest, Host: LoopbackHost, genesis: genesis,
		Executable: executable, ReplicaArguments: []string{"replica", "start", "--config"},
	}, err
}

// ListReplicas returns the replicas on n.Host, in order.
func (n *Network) ListReplicas() []proof.ReplicaID {
	var ids []proof.ReplicaID
	for ledger := range n.Manifest.Ledgers {
		for index, replica := range n.Manifest.Ledgers[ledger].Replicas {
			id := proof.ReplicaID{Ledger: label.LedgerID(ledger), Index: uint8(index)}
			host, _, _ := net.SplitHostPort(replica.Address)
			// A ledger that was admitted later is run by its own operator.
			if _, err := os.Stat(n.ConfigPath(id)); host == n.Host && err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// ConfigPath returns the path of a replica's configuration file.
func (n *Network) ConfigPath(id proof.ReplicaID) string {
	return filepath.Join(n.replicaDirectory(id), "replica.toml")
}

// LogPath returns the file that receives a replica's output.
func (n *Network) LogPath(id proof.ReplicaID) string {
	return filepath.Join(n.replicaDirectory(id), logFileName)
}

// LoadConfig reads a replica's configuration.
func (n *Network) LoadConfig(id proof.ReplicaID) (server.Config, error) {
	return server.LoadConfig(n.ConfigPath(id))
}

func (n *Network) replicaDirectory(id proof.ReplicaID) string {
	return filepath.Join(n.Directory, "replicas", formatReplicaName(id))
}

func formatReplicaName(id proof.ReplicaID) string { return fmt.Sprintf("%d-%d", id.Ledger, id.Index) }

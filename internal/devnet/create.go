package devnet

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	genesisFileName     = "devnet-genesis.json"
	certificateLifetime = 10 * 365 * 24 * time.Hour
	// maxParallelTasks bounds concurrent file syncs and status requests.
	maxParallelTasks = 32
)

// operatorNames name the first ledgers. Later ones are numbered.
var operatorNames = []string{
	"Antwerp", "Baltimore", "Chicago", "Dubai", "Edinburgh", "Fremantle", "Genoa", "Hamburg", "Incheon", "Johor",
	"Kaohsiung", "Liverpool", "Mobile", "Nagoya", "Owensboro", "Piraeus", "Qingdao", "Rotterdam", "Singapore", "Trieste",
}

// Options describe a new devnet.
type Options struct {
	LedgerCount int
	Policies    proof.Policies
	// NoticePeriod is zero for proof.DefaultNoticePeriod.
	NoticePeriod time.Duration
	// RetentionSize bounds each replica's archive. Zero keeps all history.
	RetentionSize server.ByteSize
	// ArchiveURL sets each replica's server.Config.ArchiveURL.
	ArchiveURL string
	// BufferedIO sets each replica's server.Config.BufferedIO.
	BufferedIO bool
	// DataRoot is the absolute path of the data directories' parent on every host.
	DataRoot string
	// Sites lists the hosts of each site. Ledgers are assigned to the sites round-robin,
	// and a site's replicas to its hosts. Nil means this machine only.
	Sites [][]string
	// BasePort starts two ports per replica and one per auditor. Zero selects free ones.
	BasePort int
}

// Create writes a new devnet to directory. If it is interrupted, a second call
// completes it. With Options.Sites, each host must get a copy of directory and
// call CreateDataDirectories.
func Create(directory string, options Options) (*Network, error) {
	profile := identity.Profile{Directory: directory}
	if _, err := os.Stat(profile.ManifestPath()); err == nil {
		return nil, fmt.Errorf("create devnet: %s: %w", profile.ManifestPath(), fs.ErrExist)
	}
	placement, err := newPlacement(options)
	if err != nil {
		return nil, err
	}
	authorityKey, err := profile.EnsureKey(identity.AuthorityKeyName)
	if err != nil {
		return nil, err
	}
	authorityDigest := sha256.Sum256(authorityKey[ed25519.SeedSize:])
	manifest := &proof.Manifest{Network: receipt.NewNetworkID([16]byte(authorityDigest[:])), Version: 1, Ledgers: make([]proof.LedgerInfo, options.LedgerCount)}
	if err := manifest.SetNoticePeriod(cmp.Or(options.NoticePeriod, proof.DefaultNoticePeriod)); err != nil {
		return nil, err
	}
	network, err := newNetwork(directory, manifest, manifest)
	if err != nil {
		return nil, err
	}
	if err := runParallel(options.LedgerCount, func(ledger int) error { return network.createLedger(ledger, options, placement) }); err != nil {
		return nil, err
	}
	manifest.Sign(signature.NewSigner(authorityKey))
	err = errors.Join(
		identity.WriteManifestFile(filepath.Join(directory, genesisFileName), manifest),
		createClientCertificate(profile, manifest.Network, authorityKey))
	if err == nil {
		err = network.CreateDataDirectories()
	}
	if err != nil {
		return nil, err
	}
	// The manifest is written last, because Open takes it as the sign of a complete devnet.
	return network, identity.WriteManifestFile(profile.ManifestPath(), manifest)
}

// CreateDataDirectories initializes those data directories on n.Host that are
// empty. It is for a network that has never run: see server.CreateDataDirectory.
func (n *Network) CreateDataDirectories() error {
	ids := n.ListReplicas()
	return runParallel(len(ids), func(index int) error {
		config, err := n.LoadConfig(ids[index])
		if err != nil {
			return err
		}
		if err := server.CreateDataDirectory(config); !errors.Is(err, storage.ErrExists) {
			return err
		}
		return nil
	})
}

func (n *Network) createLedger(ledger int, options Options, placement placement) error {
	operatorKey, err := identity.Profile{Directory: n.Directory}.EnsureKey("operator-" + strconv.Itoa(ledger))
	if err != nil {
		return err
	}
	entry := &n.Manifest.Ledgers[ledger]
	*entry = proof.LedgerInfo{Operator: "Warehouse-" + strconv.Itoa(ledger), OperatorKey: identity.GetPublicKey(operatorKey), Policies: options.Policies}
	if ledger < len(operatorNames) {
		entry.Operator = operatorNames[ledger]
	}
	for index := range entry.Replicas {
		id := proof.ReplicaID{Ledger: label.LedgerID(ledger), Index: uint8(index)}
		host, port := placement.locateReplica(id)
		config := server.NewConfig(id)
		key, err := identity.EnsureKeyFile(filepath.Join(n.replicaDirectory(id), config.KeyFile))
		if err != nil {
			return err
		}
		entry.Replicas[index] = proof.ReplicaInfo{Key: identity.GetPublicKey(key), Address: formatAddress(host, port)}
		config.GenesisFile, config.ManifestFile = "../../"+genesisFileName, identity.Profile{Directory: "../.."}.ManifestPath()
		config.DataDirectory = filepath.Join(cmp.Or(options.DataRoot, "../../data"), formatReplicaName(id))
		config.MonitorAddress, config.Profiling, config.RetentionSize = formatAddress(LoopbackHost, port+1), true, options.RetentionSize
		config.SharedMachine, config.BufferedIO, config.ArchiveURL = placement.replicaCounts[host] > 1, options.BufferedIO, options.ArchiveURL
		// On its own machine, a host name often resolves to a loopback address.
		if net.ParseIP(host) == nil && host != "localhost" {
			config.ListenAddress = formatAddress("", port)
		}
		if err := config.WriteFile(n.ConfigPath(id)); err != nil {
			return err
		}
	}
	return nil
}

func createClientCertificate(profile identity.Profile, network receipt.NetworkID, authorityKey ed25519.PrivateKey) error {
	key, err := identity.EnsureKeyFile(profile.ClientKeyPath())
	if err != nil {
		return err
	}
	certificate, err := identity.IssueCertificate(authorityKey, identity.Client{
		Network: network, Name: "devnet", Role: identity.RoleAuditor,
		PublicKey: identity.GetPublicKey(key), Expiry: time.Now().Add(certificateLifetime),
	})
	if err != nil {
		return err
	}
	return identity.WriteCertificateFile(profile.CertificatePath(), certificate)
}

func runParallel(count int, task func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelTasks)
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}

package devnet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// portsPerReplica counts the TLS port and the monitoring port.
	portsPerReplica = 2
	// Free ports are chosen below every platform's ephemeral range, so that an
	// outgoing connection cannot take the port of a stopped replica.
	minFreePort, maxFreePort = 2000, 16000
	maxPortSearches          = 100
)

// placement assigns a host and a port to each replica.
type placement struct {
	sites    [][]string
	basePort int
}

func newPlacement(options Options) (result placement, err error) {
	if options.LedgerCount < 1 || options.LedgerCount > label.MaxLedgers {
		return result, fmt.Errorf("ledger count is %d, expected 1 to %d", options.LedgerCount, label.MaxLedgers)
	}
	result = placement{sites: options.Sites, basePort: options.BasePort}
	if len(result.sites) == 0 {
		result.sites = [][]string{{LoopbackHost}}
	}
	for index, hosts := range result.sites {
		if len(hosts) == 0 || slices.Contains(hosts, "") {
			return result, fmt.Errorf("site %d has hosts %q, expected one or more host names", index, hosts)
		}
	}
	portCount := options.LedgerCount*proof.ReplicaCount*portsPerReplica + auditorCount
	if result.basePort == 0 {
		result.basePort, err = FindFreePorts(portCount)
	} else if result.basePort < 0 || result.basePort > math.MaxUint16-portCount {
		err = fmt.Errorf("base port is %d, expected 1 to %d", result.basePort, math.MaxUint16-portCount)
	}
	return result, err
}

// locateReplica puts a ledger on consecutive hosts of one site. It rotates the
// replica indexes, so that first leaders are spread over the hosts.
func (p placement) locateReplica(id proof.ReplicaID) (host string, port int) {
	hosts, siteLedgerIndex := p.sites[int(id.Ledger)%len(p.sites)], int(id.Ledger)/len(p.sites)
	firstHostIndex := siteLedgerIndex * proof.ReplicaCount
	rotation := firstHostIndex / max(len(hosts), proof.ReplicaCount)
	host = hosts[(firstHostIndex+(int(id.Index)+rotation)%proof.ReplicaCount)%len(hosts)]
	return host, p.basePort + (int(id.Ledger)*proof.ReplicaCount+int(id.Index))*portsPerReplica
}

// FindFreePorts returns the first of count consecutive loopback ports that it could bind.
func FindFreePorts(count int) (int, error) {
	var err error
	for range maxPortSearches {
		basePort := minFreePort + rand.IntN(maxFreePort-minFreePort-count)
		if err = checkFreePorts(basePort, count); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports from %d to %d: %w", count, minFreePort, maxFreePort, err)
}

func checkFreePorts(basePort, count int) error {
	for port := basePort; port < basePort+count; port++ {
		listener, err := net.Listen("tcp", formatAddress(LoopbackHost, port))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

package devnet

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/tevora-clearing/tessera/internal/common/freeport"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// portsPerReplica counts the TLS port and the monitoring port.
const portsPerReplica = 2

// placement assigns a host and a port to each replica.
type placement struct {
	sites    [][]string
	basePort int
	// replicaCounts has the number of replicas on each host.
	replicaCounts map[string]int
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
	result.replicaCounts = map[string]int{}
	for ledger := range options.LedgerCount {
		for index := range uint8(proof.ReplicaCount) {
			host, _ := result.locateReplica(proof.ReplicaID{Ledger: label.LedgerID(ledger), Index: index})
			result.replicaCounts[host]++
		}
	}
	portCount := options.LedgerCount*proof.ReplicaCount*portsPerReplica + auditorCount
	if result.basePort == 0 {
		result.basePort, err = freeport.FindRange(portCount)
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

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

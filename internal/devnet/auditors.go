package devnet

import (
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Each auditor follows two replicas of every ledger, so two cover all four.
const (
	auditorCount       = 2
	replicasPerAuditor = proof.ReplicaCount / auditorCount
)

// AuditorStatus describes an auditor's process.
type AuditorStatus struct {
	Index int `json:"auditor"`
	// PID is zero if the auditor is not running.
	PID            int    `json:"pid"`
	LogFile        string `json:"log_file"`
	MonitorAddress string `json:"monitor_address"`
}

// ListAuditors returns the auditors on n.Host. They share the hosts of the last
// ledger, and take the ports after its own.
func (n *Network) ListAuditors() []AuditorStatus {
	auditors := []AuditorStatus{}
	replicas := n.genesis.Ledgers[len(n.genesis.Ledgers)-1].Replicas
	_, portText, _ := net.SplitHostPort(replicas[proof.ReplicaCount-1].Address)
	lastPort, _ := strconv.Atoi(portText) // Create wrote the address.
	for index := range auditorCount {
		if host, _, _ := net.SplitHostPort(replicas[index*replicasPerAuditor].Address); host == n.Host {
			directory := n.auditorDirectory(index)
			auditors = append(auditors, AuditorStatus{
				Index: index, PID: process{directory: directory}.findPID(), LogFile: filepath.Join(directory, logFileName),
				MonitorAddress: formatAddress(LoopbackHost, lastPort+portsPerReplica+index),
			})
		}
	}
	return auditors
}

func (n *Network) listAuditorProcesses() []process {
	var processes []process
	for _, auditor := range n.ListAuditors() {
		processes = append(processes, process{
			name: "auditor " + strconv.Itoa(auditor.Index), directory: n.auditorDirectory(auditor.Index),
			command: slices.Concat([]string{n.Executable}, n.AuditorArguments, []string{
				"--dir", n.Directory, "--first-replica", strconv.Itoa(auditor.Index * replicasPerAuditor), "--metrics-address", auditor.MonitorAddress,
			}),
			threadCount: n.chooseThreadCount(label.LedgerID(len(n.genesis.Ledgers) - 1)),
		})
	}
	return processes
}

func (n *Network) auditorDirectory(index int) string {
	return filepath.Join(n.Directory, "auditors", strconv.Itoa(index))
}

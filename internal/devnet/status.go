package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// monitorClient has its own transport, so that it ignores proxy settings.
var monitorClient = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{IdleConnTimeout: 5 * time.Second}}

// ReplicaStatus is what a replica's process reports about itself.
type ReplicaStatus struct {
	proof.ReplicaID
	// PID is zero if the replica is not running.
	PID            int    `json:"pid"`
	DataDirectory  string `json:"data_directory"`
	ConfigFile     string `json:"config_file"`
	LogFile        string `json:"log_file"`
	MonitorAddress string `json:"monitor_address"`
	Ready          bool   `json:"ready"`
	// Cause says why the replica is not ready.
	Cause  string `json:"cause,omitempty"`
	Leader bool   `json:"leader"`
	View   uint64 `json:"view"`
	Height uint64 `json:"height"`
}

// GetStatus returns the status of each replica on n.Host.
func (n *Network) GetStatus(ctx context.Context) []ReplicaStatus {
	return n.getStatuses(ctx, n.ListReplicas())
}

// FindLeader returns the leader of the highest view that a replica of ledger reports.
func (n *Network) FindLeader(ctx context.Context, ledger label.LedgerID) (proof.ReplicaID, error) {
	ids := make([]proof.ReplicaID, proof.ReplicaCount)
	for index := range ids {
		ids[index] = proof.ReplicaID{Ledger: ledger, Index: uint8(index)}
	}
	highestView, isRunning := uint64(0), false
	for _, status := range n.getStatuses(ctx, ids) {
		highestView, isRunning = max(highestView, status.View), isRunning || status.PID != 0
	}
	if !isRunning {
		return proof.ReplicaID{}, fmt.Errorf("no replica of ledger %d is running", ledger)
	}
	return ids[proof.LeaderIndex(highestView)], nil
}

func (n *Network) getStatuses(ctx context.Context, ids []proof.ReplicaID) []ReplicaStatus {
	statuses := make([]ReplicaStatus, len(ids))
	_ = runParallel(len(ids), func(index int) error { // No task fails.
		statuses[index] = n.GetReplicaStatus(ctx, ids[index])
		return nil
	})
	return statuses
}

// GetReplicaStatus returns one replica's status. A failure to get it is its Cause.
func (n *Network) GetReplicaStatus(ctx context.Context, id proof.ReplicaID) ReplicaStatus {
	config, err := n.LoadConfig(id)
	status := ReplicaStatus{
		ReplicaID: id, PID: n.FindPID(id), DataDirectory: config.DataDirectory,
		ConfigFile: n.ConfigPath(id), LogFile: n.LogPath(id), MonitorAddress: config.MonitorAddress,
	}
	reported := replica.Status{Cause: "not running"}
	if err == nil && status.PID != 0 {
		reported, err = FetchStatus(ctx, config.MonitorAddress)
	}
	if err != nil {
		reported = replica.Status{Cause: err.Error()}
	}
	status.Ready, status.Cause, status.Leader = reported.Ready, reported.Cause, reported.Leader
	status.View, status.Height = reported.View, reported.Height
	return status
}

// FetchStatus returns what the replica with monitorAddress reports.
func FetchStatus(ctx context.Context, monitorAddress string) (status replica.Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+monitorAddress+"/status", nil)
	if err != nil {
		return status, err
	}
	response, err := monitorClient.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

package chaos

import (
	"context"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestPartitionDisputeClears(t *testing.T) {
	cluster, s := startScript(t)
	ctx, cancel := context.WithTimeout(t.Context(), block.SilenceTimeout+recoveryTimeout)
	defer cancel()
	s.ctx = ctx
	state := s.buyConfirmedReceipt()
	endPartition := injectAndWait(t, cluster, Fault{Kind: Partition, Target: selectLedger(firstBuyer), Peers: selectLedger(honestIssuer)})
	state = s.resellReceipt(state)
	s.waitForDispute(state)
	expectNoError(t, s.err)
	if outcome := submitDefaultTransfer(t, &s, state); outcome.Reason != message.ReasonDisputed {
		t.Errorf("a transfer of the disputed receipt is %v with reason %v, expected %v", outcome.Status, outcome.Reason, message.ReasonDisputed)
	}

	endPartition()
	s.waitForConfirmation(state)
	expectNoError(t, s.err)
	if outcome := submitDefaultTransfer(t, &s, state); outcome.Status != client.Saved {
		t.Errorf("a transfer after the partition is %v with reason %v, expected SAVED", outcome.Status, outcome.Reason)
	}
	expectDisputesAndNoEvidence(t, cluster, &s, 1)
}

// TestIssuerFaultsCauseNoDispute keeps a Settle parked at the issuer for longer than DisputeDelay, under load.
func TestIssuerFaultsCauseNoDispute(t *testing.T) {
	const parkedDuration = issuer.DisputeDelay + 2*time.Second
	cluster, s := startScript(t)
	trader, err := newDemoTrader(cluster.Directory)
	expectNoError(t, err)
	defer trader.Client.Close()
	traded, err := trader.issueStates(s.ctx, honestIssuer, 20)
	expectNoError(t, err)
	stopLoad := trader.startLoad(s.ctx, traded)

	issuer, source := selectLedger(honestIssuer), selectLedger(firstBuyer)
	backlog := Fault{Kind: Delay, Target: source, Peers: issuer, OneWay: true, Delay: Duration{parkedDuration + 2*time.Second}}
	// A restarted issuer does not hear from all ledgers at once.
	lateConnection := Fault{Kind: Partition, Target: source, Peers: issuer}
	for _, scenario := range []struct {
		name string
		// channelFault delays the source's statements. issuerFaults begin once the Settle is parked.
		channelFault Fault
		issuerFaults []Fault
	}{
		{"backlog", backlog, []Fault{{Kind: SlowDisk, Target: issuer, Delay: Duration{200 * time.Millisecond}}}},
		{"restart", lateConnection, []Fault{{Kind: Kill, Target: issuer}, lateConnection}},
		{"lying_replica", lateConnection, []Fault{{Kind: LyingReplica, Target: issuer + "/leader", Behavior: "all"}}},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			state := s.buyConfirmedReceipt()
			endChannelFault := injectAndWait(t, cluster, scenario.channelFault)
			state = s.resellReceipt(state)
			s.waitForView(state, "parked at its issuer", func(view *message.ReceiptView) bool {
				return view.Confirmed || health.CollectLedger(s.ctx, s.Client, honestIssuer, 0).ParkedStepCount > 0
			})
			for _, fault := range scenario.issuerFaults {
				endFault := injectAndWait(t, cluster, fault)
				time.Sleep(parkedDuration)
				endFault()
			}
			endChannelFault()
			s.waitForConfirmation(state)
			expectNoError(t, s.err)
			expectDisputesAndNoEvidence(t, cluster, &s, 0)
		})
	}
	_, err = stopLoad()
	expectNoError(t, err)
}

func TestPlantedDisputeOnSilence(t *testing.T) {
	var bugs []planted.Bug
	for _, scenario := range []string{"backlog", "restart", "lying_replica"} {
		bugs = append(bugs, planted.Bug{
			Name: scenario, File: "../../replica/ledger/block/probe.go", Old: "SilenceTimeout = time.Minute", New: "SilenceTimeout = 0",
			TestArguments: []string{".", "-run", "TestIssuerFaultsCauseNoDispute/" + scenario}, ExpectedOutput: "disputes were sent",
		})
	}
	planted.Run(t, bugs)
}

// buyConfirmedReceipt returns a receipt of the honest issuer at the first buyer.
func (s *lieScript) buyConfirmedReceipt() receipt.State {
	state := s.transferReceipt(s.issueReceipt(honestIssuer), firstBuyer).State
	s.waitForConfirmation(state)
	return state
}

// resellReceipt moves state to the second buyer. It starts with a same-ledger
// transfer, whose statements no other ledger can relay to the issuer.
func (s *lieScript) resellReceipt(state receipt.State) receipt.State {
	return s.transferReceipt(s.transferReceipt(state, firstBuyer).State, secondBuyer).State
}

// injectAndWait returns once fault is in force in every process.
func injectAndWait(t *testing.T, cluster *Cluster, fault Fault) (endFault func()) {
	t.Helper()
	end, err := cluster.InjectFault(t.Context(), fault)
	expectNoError(t, err)
	return func() { expectNoError(t, end()) }
}

// submitDefaultTransfer sends an order that does not accept disputed inputs.
func submitDefaultTransfer(t *testing.T, s *lieScript, state receipt.State) client.Outcome {
	t.Helper()
	outcome, err := s.Client.Submit(s.ctx, s.signTransferWithOptions(state, firstBuyer, client.Options{}))
	expectNoError(t, err)
	return outcome
}

// expectDisputesAndNoEvidence compares expectedCount with the highest DisputesSent of any replica.
func expectDisputesAndNoEvidence(t *testing.T, cluster *Cluster, s *lieScript, expectedCount uint64) {
	t.Helper()
	expectNoError(t, cluster.waitForReplicas(s.ctx, cluster.ListReplicas()))
	var actualCount uint64
	for _, id := range cluster.ListReplicas() {
		status, err := devnet.FetchStatus(s.ctx, cluster.GetReplicaStatus(s.ctx, id).MonitorAddress)
		expectNoError(t, err)
		actualCount = max(actualCount, status.DisputesSent)
	}
	if incidents := incident.ListIncidents(s.ctx, s.Client).Incidents; actualCount != expectedCount || len(incidents) > 0 {
		t.Fatalf("%d disputes were sent and the incidents are %v, expected %d and none", actualCount, incidents, expectedCount)
	}
}

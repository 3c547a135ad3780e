package e2e

import (
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestLabelStaysBoundedOver500Hops(t *testing.T) {
	const ledgerCount, hopCount = 5, 500
	for _, policy := range []string{"auto", "manual"} {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			user, _ := startDevnet(t, "--ledgers", strconv.Itoa(ledgerCount), "--endorse", policy)
			holder, random := user.newOwner(), rand.New(rand.NewPCG(1, 2))
			view, visited := message.ReceiptView{State: holder.issueReceipt(0)}, label.NewSet(0)
			for hop := 1; hop <= hopCount; hop++ {
				// The route widens gradually, so that the bound is below the ledger count.
				reachableCount := min(2+hop/100, ledgerCount)
				destination := label.LedgerID((int(view.State.Controller) + 1 + random.IntN(reachableCount-1)) % reachableCount)
				visited.Add(destination)
				view = holder.transferReceipt(view.State, destination)
				if ledgers := view.Label.Ledgers(); ledgers.Union(view.Label.Removed) != visited {
					t.Fatalf("hop %d: label has %v and removed %v, expected exactly the visited %v", hop, ledgers, view.Label.Removed, visited)
				}
			}
			holder.requireActive(view.State)
			if view.State.Version != hopCount {
				t.Errorf("version is %d, expected %d", view.State.Version, hopCount)
			}
			// The issuer endorses on arrival, unless its policy is manual.
			expected := map[string]label.Set{"auto": label.NewSet(0), "manual": visited}[policy]
			view = holder.transferReceipt(view.State, 0)
			if view.Label.Ledgers() != expected {
				t.Errorf("final label is %v, expected %v", view.Label.Ledgers(), expected)
			}
		})
	}
}

func TestKillAllReplicasUnderLoad(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	holder := user.newOwner()
	saved := holder.requireSaved(holder.signTransfer(holder.issueReceipt(0), 1))
	exported := holder.issueReceipt(0)
	finishLoad := user.startLoad(generateTrace(t, 3))
	time.Sleep(time.Second) // Lets the load save orders before the kill.

	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.SignalReplica(proof.ReplicaID{Ledger: 2, Index: index}, syscall.SIGSTOP))
	}
	open := holder.exportReceipt(exported, 2)
	for _, id := range network.ListReplicas() {
		requireNoError(t, network.SignalReplica(id, syscall.SIGKILL))
	}
	user.runCommand("devnet", "up", "--detach")

	finishLoad()
	holder.requireActive(saved.Receipts[0].State)
	requireContains(t, user.runCommand("order", "status", saved.OrderID.String()), "SAVED")
	holder.waitForStatus(0, exported.ID, message.StatusMoved)
	holder.waitForStatus(2, exported.ID, message.StatusActive)
	requireContains(t, user.runCommand("order", "status", open.ID.String()), "SAVED")
}

func TestRollingRestartFailsNoOrder(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2")
	finishLoad := user.startLoad(generateTrace(t, 2))
	holder := user.newOwner()
	state := holder.issueReceipt(0)
	for _, id := range network.ListReplicas() {
		requireNoError(t, network.StopReplica(id))
		state = holder.transferReceipt(state, 1-state.Controller).State
		requireNoError(t, network.Start(newContext(t)))
	}
	finishLoad()
}

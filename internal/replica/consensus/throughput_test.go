package consensus

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
)

// These and costModel hold the mean costs of a full block on a machine of 8 cores, from journal/window.md.
const (
	decodeCost       = 10 * time.Millisecond
	logCost          = 10 * time.Millisecond
	fullPayloadBytes = 3 << 20
)

// costModel describes a ledger with an unlimited backlog.
type costModel struct {
	checkCost, executeCost, oneWayDelay time.Duration
	// proposalTransferTime is how long a proposal occupies the link to each follower.
	proposalTransferTime time.Duration
	// lastFollowerFactor multiplies the costs of replica 3.
	lastFollowerFactor float64
}

func (m costModel) drawTaskCost(random *rand.Rand, n *node, stage eventloop.Stage) time.Duration {
	cost := [...]time.Duration{eventloop.CheckStage: m.checkCost, eventloop.LogStage: logCost, eventloop.ExecuteStage: m.executeCost}[stage]
	if block := n.core.checkedBlock; stage == eventloop.CheckStage && block != nil && !block.isDecoded {
		cost = decodeCost
	}
	factor := 0.6 + 0.8*random.Float64()
	if n.index == proof.ReplicaCount-1 {
		factor *= m.lastFollowerFactor
	}
	return time.Duration(float64(cost) * factor)
}

// countCommittedBlocks runs a cluster for duration, in which it must keep its leader.
func (m costModel) countCommittedBlocks(t *testing.T, duration time.Duration) int {
	const step = time.Millisecond
	c, random := newCluster(t), rand.New(rand.NewPCG(1, 2))
	c.runFor(0, deliverAll)
	for _, n := range c.nodes {
		n.application.hasIdleCPU = true
	}
	padding := strings.Repeat("x", fullPayloadBytes)
	type transmission struct {
		envelope
		arrivalTime time.Duration
	}
	var transmissions []transmission
	var linkFreeTimes [proof.ReplicaCount][proof.ReplicaCount]time.Duration
	taskEndTimes := map[*eventloop.Task]time.Duration{}
	for now := time.Duration(0); now < duration; now += step {
		for _, n := range c.nodes {
			if n.core.CanPropose() {
				n.application.addInput(now.String()+padding, c.now)
				n.tick()
			}
			for _, task := range slices.Clone(n.application.stageTasks) {
				if endTime, found := taskEndTimes[task]; !found {
					taskEndTimes[task] = now - step + m.drawTaskCost(random, n, task.Stage)
				} else if endTime <= now {
					n.endStageTask(slices.Index(n.application.stageTasks, task))
				}
			}
		}
		for _, sent := range c.queue {
			freeTime := &linkFreeTimes[sent.from.index][sent.to.index]
			*freeTime = max(*freeTime, now) + m.proposalTransferTime*time.Duration(len(sent.frame))/fullPayloadBytes
			transmissions = append(transmissions, transmission{sent, *freeTime + m.oneWayDelay})
		}
		c.queue = nil
		transmissions = slices.DeleteFunc(transmissions, func(sent transmission) bool {
			if sent.arrivalTime <= now {
				sent.deliver()
				sent.to.tick()
			}
			return sent.arrivalTime <= now
		})
		c.advanceTime(step)
	}
	core := c.nodes[1].core
	if core.View() != 0 {
		t.Errorf("the view is %d, expected 0", core.View())
	}
	return int(core.CommittedHeight())
}

func TestBacklogFillsTheExecuteStageOrTheLinks(t *testing.T) {
	const ms = time.Millisecond
	for name, model := range map[string]costModel{
		"slow follower": {checkCost: 15 * ms, executeCost: 42 * ms, oneWayDelay: 2 * ms, proposalTransferTime: 20 * ms, lastFollowerFactor: 1.3},
		"late prepares": {checkCost: 22 * ms, executeCost: 36 * ms, oneWayDelay: 8 * ms, proposalTransferTime: 25 * ms, lastFollowerFactor: 1},
		"slow links":    {checkCost: 22 * ms, executeCost: 36 * ms, oneWayDelay: 8 * ms, proposalTransferTime: 70 * ms, lastFollowerFactor: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const duration = 5 * time.Second
			limit := int(duration / max(model.executeCost, model.proposalTransferTime))
			if blockCount := model.countCommittedBlocks(t, duration); blockCount < limit*88/100 {
				t.Errorf("%d blocks are committed, expected at least 88%% of %d", blockCount, limit)
			}
		})
	}
}

package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var scheduleCount = flag.Int("schedules", 300, "number of seeds for TestRandomSchedules")

// TestRandomSchedules runs one ledger whose one fault beyond crashes is either
// a second process with a replica's key or the repeated loss of a disk.
func TestRandomSchedules(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomSchedule(t, uint64(seed), nil, Options{}) })
	}
}

// TestRandomSchedulesWithRecreatedDisk replaces each lost disk by that of a new
// replica. The odd seeds have no liar, so the replica must never sign twice.
func TestRandomSchedulesWithRecreatedDisk(t *testing.T) {
	for seed := 1; seed < *scheduleCount/2; seed += 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runRandomSchedule(t, uint64(seed), []logRecord{{state: GenesisState()}}, Options{})
		})
	}
}

// TestRandomSchedulesWithPartialChecks adds invalid signatures to the inputs.
func TestRandomSchedulesWithPartialChecks(t *testing.T) {
	for seed := range *scheduleCount {
		options := Options{PartialCheckBytes: 1, LargeBlockBytes: seed / 2 % 2}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomSchedule(t, uint64(seed), nil, options) })
	}
}

// TestRandomSchedulesWithRepairs has no liar. Instead two replicas lose their disks or get old ones, which their operator repairs.
func TestRandomSchedulesWithRepairs(t *testing.T) {
	var repairCount int
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSchedule(t, uint64(seed), Options{LargeBlockBytes: seed / 2 % 2})
			s.loseDisks = func(*node) {
				if seed%2 == 0 && s.rebuildTwoReplicas() || seed%2 == 1 && s.adoptTwoOldDisks() {
					repairCount++
				}
			}
			s.runSteps()
			s.healLedger()
			// A replica cancels its adoption when it sees a vote that it has forgotten. With two of them, the ledger waits.
			if seed%2 == 0 || !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.core.LacksProvenQuorum() && n.core.state.Recovering }) {
				s.checkProgress()
			}
		})
	}
	if repairCount == 0 {
		t.Error("repairCount is 0, expected at least 1")
	}
}

// stopForRepair cuts the power of all nodes, and returns them in a random order. It returns nil while one is recovering or new.
func (s *schedule) stopForRepair() []*node {
	for _, n := range s.nodes {
		disk, _ := ReadDisk(n.log, n.log.getCommitted())
		if disk.State.Unused || CheckDisk(disk, &n.marks) != nil {
			return nil
		}
	}
	nodes := slices.Clone(s.nodes)
	s.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	for _, n := range nodes {
		n.cutPower(s.random.IntN(3))
	}
	return nodes
}

func (s *schedule) rebuildTwoReplicas() bool {
	nodes := s.stopForRepair()
	if nodes == nil {
		return false
	}
	if err := rebuildNodes(nodes[:2], nodes[2:]); err != nil {
		s.t.Fatal(err)
	}
	return true
}

// adoptTwoOldDisks cuts the last records off two logs, and adopts all four.
func (s *schedule) adoptTwoOldDisks() bool {
	nodes := s.stopForRepair()
	if nodes == nil {
		return false
	}
	for index, n := range nodes {
		if index < 2 {
			old := &memoryLog{records: n.log.records[:max(1, len(n.log.records)-s.random.IntN(5))]}
			old.dropBlockWithoutCommit()
			if old.HighestHeight() > 0 { // An operator cannot adopt every directory without a block.
				n.log, n.marks = old, memoryMarks{}
			}
		}
		if err := n.adoptDisk(); err != nil {
			s.t.Fatal(err)
		}
		n.log.syncedCount = len(n.log.records)
	}
	clear(s.signatures)
	s.queue = nil
	return true
}

type schedule struct {
	*cluster
	random *rand.Rand
	// loseDisks is the fault beyond crashes. It gets a random node.
	loseDisks func(*node)
	// blockedKinds is a bit set of message kinds for each pair of nodes.
	blockedKinds map[[2]*node]uint32
}

func newSchedule(t *testing.T, seed uint64, options Options) *schedule {
	return &schedule{cluster: newClusterWithOptions(t, options), random: rand.New(rand.NewPCG(seed, 0)), blockedKinds: map[[2]*node]uint32{}}
}

// runRandomSchedule takes the content of a disk that replaces a lost one.
func runRandomSchedule(t *testing.T, seed uint64, newDisk []logRecord, options Options) {
	s := newSchedule(t, seed, options)
	faulty := s.pickNode()
	s.loseDisks = func(*node) { faulty.core, faulty.log = nil, &memoryLog{records: slices.Clone(newDisk)} }
	if seed%2 == 0 {
		s.addLiar(faulty)
	}
	s.runSteps()
	s.checkLiveness()
}

// addLiar starts a second node with the key of liar, which then takes the disks of other nodes.
func (s *schedule) addLiar(liar *node) {
	liar.isLiar, liar.application.skipsChecks = true, true
	s.nodes = append(s.nodes, &node{cluster: s.cluster, index: liar.index, log: liar.log.clone(), isLiar: true})
	s.loseDisks = func(other *node) {
		liar.core, liar.log = nil, &memoryLog{} // It keeps this empty disk if other is liar.
		liar.log = other.log.clone()
	}
}

func (s *schedule) runSteps() {
	for step := range 1500 {
		s.advanceStages()
		switch draw := s.random.IntN(100); {
		case draw < 3:
			s.injectFault()
		case draw < 8:
			for _, n := range s.nodes {
				if n.core == nil {
					n.start()
				} else if s.random.IntN(3) > 0 {
					n.application.addInput(s.nameInput(n, step), n.readClock())
					n.tick()
				}
			}
		case draw < 10 || len(s.queue) == 0:
			s.advanceTime(time.Duration(s.random.IntN(600)) * time.Millisecond)
		default:
			s.deliverMessage()
		}
	}
}

// advanceStages ends some tasks, and does the work of others without telling their Core.
func (s *schedule) advanceStages() {
	for _, n := range s.nodes {
		if n.core == nil || len(n.application.stageTasks) == 0 {
			continue
		}
		switch index, draw := s.random.IntN(len(n.application.stageTasks)), s.random.IntN(4); draw {
		case 0:
			n.application.stageTasks[index].Run()
		case 1, 2:
			n.endStageTask(index)
		}
	}
}

func (s *schedule) nameInput(receiver *node, step int) string {
	switch {
	case s.options.PartialCheckBytes == 0:
	case step%8 == 0:
		return fmt.Sprint(unsignedInput, step%FollowerCount)
	case step%8 == 1 && receiver.isLiar:
		return fmt.Sprint(forgedInput, step%FollowerCount)
	}
	return fmt.Sprint(step)
}

func (s *schedule) pickNode() *node { return s.nodes[s.random.IntN(len(s.nodes))] }

func (s *schedule) deliverMessage() {
	for len(s.queue) > 0 {
		index := s.random.IntN(len(s.queue))
		next := s.queue[index]
		if s.random.IntN(20) > 0 {
			s.queue = slices.Delete(s.queue, index, index+1)
		}
		if s.blockedKinds[[2]*node{next.from, next.to}]>>next.message.kind()&1 == 0 {
			next.deliver()
			next.to.tick()
			if next.message.kind() != kindStatus {
				return
			}
		}
	}
}

func (s *schedule) injectFault() {
	switch n := s.pickNode(); s.random.IntN(8) {
	case 0, 1:
		n.cutPower(s.random.IntN(3))
	case 2:
		for _, n := range s.nodes {
			n.cutPower(0)
		}
	case 3:
		s.loseDisks(n)
	case 4:
		clear(s.blockedKinds)
	default:
		for _, from := range s.nodes {
			for _, to := range s.nodes {
				s.blockedKinds[[2]*node{from, to}] = s.random.Uint32() & s.random.Uint32()
			}
		}
	}
}

func (s *schedule) checkLiveness() {
	s.healLedger()
	s.checkProgress()
}

// healLedger silences the liar, heals the network and submits one more input.
func (s *schedule) healLedger() {
	for _, n := range s.nodes {
		if n.isLiar {
			n.core = nil
		} else if n.core == nil {
			n.start()
		}
	}
	s.nodes = slices.DeleteFunc(s.nodes, func(n *node) bool { return n.isLiar })
	for _, n := range s.nodes {
		n.application.pending = nil
		n.application.addInput("last", n.readClock())
		n.tick()
	}
	s.runFor(30*time.Second, deliverAll)
}

// checkProgress expects the input of healLedger to be committed everywhere.
func (s *schedule) checkProgress() {
	for _, n := range s.nodes {
		if err := n.core.CheckReady(); err != nil || !n.application.hasCommitted("last") || n.core.lock != nil {
			s.t.Errorf("replica %d is stuck: %s: %v", n.index, n.describe(), err)
		}
	}
}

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

type schedule struct {
	*cluster
	random *rand.Rand
	faulty *node
	// newDisk is the content of a disk that replaces a lost one.
	newDisk []logRecord
	// blockedKinds is a bit set of message kinds for each pair of nodes.
	blockedKinds map[[2]*node]uint32
}

func runRandomSchedule(t *testing.T, seed uint64, newDisk []logRecord, options Options) {
	s := &schedule{cluster: newClusterWithOptions(t, options), random: rand.New(rand.NewPCG(seed, 0)), blockedKinds: map[[2]*node]uint32{}}
	s.faulty, s.newDisk = s.pickNode(), newDisk
	if seed%2 == 0 {
		s.faulty.isLiar = true
		s.nodes = append(s.nodes, &node{cluster: s.cluster, index: s.faulty.index, log: s.faulty.log.clone(), isLiar: true})
	}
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
	s.checkLiveness()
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
		return fmt.Sprint(unsignedInput, step%PartCount)
	case step%8 == 1 && receiver.isLiar:
		return fmt.Sprint(forgedInput, step%PartCount)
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
		s.faulty.core, s.faulty.log = nil, &memoryLog{records: slices.Clone(s.newDisk)}
		if s.faulty.isLiar {
			s.faulty.log = n.log.clone()
		}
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

// checkLiveness silences the liar, heals the network and expects one more input to commit everywhere.
func (s *schedule) checkLiveness() {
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
	for _, n := range s.nodes {
		if err := n.core.CheckReady(); err != nil || !n.application.hasCommitted("last") || n.core.lock != nil {
			s.t.Errorf("replica %d is stuck: %s: %v", n.index, n.describe(), err)
		}
	}
}

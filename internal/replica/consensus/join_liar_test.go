package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/proof"
)

// TestFalseJoinRecords adds a liar's random claims of who has joined to the faults of
// TestRandomSchedules. With another replica's lost disk the ledger may halt, but no
// honest replica may sign twice.
func TestFalseJoinRecords(t *testing.T) {
	for name, newDisk := range map[string]*memoryLog{
		"intact_disks": nil, "empty_disk": {}, "recreated_disk": {records: []logRecord{{state: GenesisState()}}},
	} {
		for seed := range uint64(*scheduleCount / 3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) { runFalseJoinRecords(t, seed, newDisk) })
		}
	}
}

func runFalseJoinRecords(t *testing.T, seed uint64, newDisk *memoryLog) {
	s := newSchedule(t, seed, Options{})
	order := s.random.Perm(len(s.nodes))
	victim := s.nodes[order[1]]
	s.addLiar(s.nodes[order[0]])
	s.onSend = s.falsifyStatus
	for step := range 1500 {
		switch draw, n := s.random.IntN(200), s.pickNode(); {
		case draw < 6:
			s.injectFault()
		case draw == 6 && newDisk != nil:
			victim.core, victim.log = nil, &memoryLog{records: slices.Clone(newDisk.records)}
		case draw < 36 && n.core == nil:
			n.start()
		case draw < 36:
			n.application.addInput(fmt.Sprint(step), n.readClock())
			n.tick()
		case draw < 40 || len(s.queue) == 0:
			s.advanceTime(time.Duration(s.random.IntN(600)) * time.Millisecond)
		default:
			s.deliverMessage()
		}
	}
	if newDisk == nil {
		s.checkLiveness()
	}
}

// falsifyStatus replaces the liar's queued status by one of a ledger without blocks.
func (s *schedule) falsifyStatus(sent envelope) {
	if status, isStatus := sent.message.(*Status); isStatus && sent.from.isLiar {
		lie := Status{
			RequestedView: status.RequestedView, Challenge: status.Challenge, Response: status.Response,
			Unjoined: proof.SignerSet(s.random.Uint32()) & allReplicas,
		}
		s.queue[len(s.queue)-1].frame = lie.AppendTo(slices.Clone(sent.frame[:2]))
	}
}

// The liar tells all peers that it has joined, so waiting for four joins before block 1 would not help.
func TestLateLiarAndLostDiskRecover(t *testing.T) {
	knownbug.ExpectFailure(t, "is stuck", func(t *testing.T) {
		s := &schedule{cluster: newCluster(t)}
		victim, liar := s.nodes[2], s.nodes[3]
		s.runFor(0, deliverAll)
		liar.core, liar.log, liar.marks = nil, &memoryLog{records: []logRecord{{state: GenesisState()}}}, memoryMarks{}
		s.nodes[0].application.addInput("first", s.now)
		s.nodes[0].tick()
		s.runFor(time.Second, deliverAll)
		victim.core, victim.log = nil, new(memoryLog)
		s.checkLiveness()
	})
}

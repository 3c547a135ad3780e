package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// busyScenario keeps receipts moving between the source and the destination, which keeps all three ledgers busy.
type busyScenario struct {
	scenario
	calls     [8]*Call
	startedAt [8]time.Duration
}

func runWhileBusy(t *testing.T, name string, body func(*busyScenario)) {
	runWhileBusyWithOptions(t, name, DefaultOptions(1), body)
}

// runWhileBusyWithOptions runs body with the pacing of options, and with a fixed interval.
func runWhileBusyWithOptions(t *testing.T, name string, options Options, body func(*busyScenario)) {
	runBusyScenario(t, name+"/default_pacing", options, body)
	options.Replica.BlockInterval, options.Replica.MaxBlockInterval = 50*time.Millisecond, 50*time.Millisecond
	runBusyScenario(t, name+"/fixed_interval", options, body)
}

func runBusyScenario(t *testing.T, name string, options Options, body func(*busyScenario)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		runScenario(t, options.withPolicies(proof.DefaultPolicies()), func(s scenario) {
			s.Client.startsAtLeaders = true
			busy := &busyScenario{scenario: s}
			for index := range busy.calls {
				busy.calls[index] = s.submitIssue(issuer, 1)
				s.RunFor(17 * time.Millisecond)
			}
			busy.measureWorstLatency(3 * time.Second)
			body(busy)
			s.rules = nil
			ApplyToNodes(s.Nodes, (*Node).Resume)
		})
	})
}

// measureWorstLatency includes the transfers that are still open.
func (s *busyScenario) measureWorstLatency(duration time.Duration) (worst time.Duration) {
	const step = 5 * time.Millisecond
	for stepIndex := range int(duration / step) {
		s.RunFor(step)
		index := stepIndex % len(s.calls)
		worst = max(worst, s.elapsed-s.startedAt[index])
		if s.calls[index].IsSaved() {
			state := s.calls[index].Outputs()[0]
			s.calls[index], s.startedAt[index] = s.SubmitTransfer(state, selectOtherLedger(state), time.Minute), s.elapsed
		}
	}
	return worst
}

func selectOtherLedger(state receipt.State) label.LedgerID {
	if state.Controller == source {
		return destination
	}
	return source
}

func (s *busyScenario) expectViewChanges(expected uint64) {
	s.t.Helper()
	var count uint64
	for ledger := range s.Ledgers().All() {
		count += s.FindLeader(ledger).Status().View
	}
	s.expect(count == expected, "the view changed %d times, expected %d", count, expected)
}

func (s *busyScenario) delayPackets(drawDelay func() time.Duration, matches func(*Packet) bool) {
	s.AddRule(func(p *Packet) {
		if matches(p) {
			p.Delay += drawDelay()
		}
	})
}

func (s *busyScenario) delayLink(node *Node, delay time.Duration) {
	s.delayPackets(func() time.Duration { return delay }, func(p *Packet) bool { return p.From == node || p.To == node })
}

// stallSharedDisk makes all syncs end after duration. The stall begins with a sync of
// the source's leader, for a block that its followers have already synced.
func (s *busyScenario) stallSharedDisk(duration time.Duration) {
	leader := s.FindLeader(source)
	leader.SyncDuration = duration
	for leader.busyUntil < s.elapsed+duration/2 {
		s.measureWorstLatency(40 * time.Millisecond)
	}
	s.RunFor(20 * time.Millisecond)
	end := leader.busyUntil
	ApplyToNodes(s.Nodes, func(node *Node) { node.SyncDuration, node.diskStalledUntil = time.Millisecond, end })
	s.RunFor(end - s.elapsed)
}

var roleNames = map[label.LedgerID]string{issuer: "issuer", source: "source", destination: "destination"}

func TestSilentLeaderIsReplacedWithinASecond(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(*Simulation, *Node){
		"paused": func(_ *Simulation, leader *Node) { leader.Pause() },
		"cut_off": func(s *Simulation, leader *Node) {
			s.DropPackets(func(p *Packet) bool { return p.From == leader || p.To == leader })
		},
		"reachable_by_clients": func(s *Simulation, leader *Node) { s.Partition(leader) },
	} {
		for ledger, role := range roleNames {
			runWhileBusy(t, name+"/"+role, func(s *busyScenario) {
				silence(s.Simulation, s.FindLeader(ledger))
				worst := s.measureWorstLatency(4 * time.Second)
				s.expect(worst <= time.Second, "the worst latency is %v, expected at most 1s", worst)
				s.expectViewChanges(1)
			})
		}
	}
}

// Each new leader first sends to the other ledgers' silent ones.
func TestSilentLeadersOfAllLedgersAreReplacedTogether(t *testing.T) {
	t.Parallel()
	runWhileBusy(t, "paused", func(s *busyScenario) {
		for ledger := range s.Ledgers().All() {
			s.FindLeader(ledger).Pause()
		}
		worst := s.measureWorstLatency(4 * time.Second)
		s.expect(worst <= time.Second, "the worst latency is %v, expected at most 1s", worst)
		s.expectViewChanges(uint64(s.Ledgers().Len()))
	})
}

func TestThreeHealthyReplicasKeepTheirSpeed(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*busyScenario, *Node){
		"very_slow_disk": func(_ *busyScenario, node *Node) { node.SyncDuration = 400 * time.Millisecond },
		"slow_disk":      func(_ *busyScenario, node *Node) { node.SyncDuration = 120 * time.Millisecond },
		"very_slow_link": func(s *busyScenario, node *Node) { s.delayLink(node, 200*time.Millisecond) },
		"slow_link":      func(s *busyScenario, node *Node) { s.delayLink(node, 50*time.Millisecond) },
	} {
		for ledger, role := range roleNames {
			for index, position := range []string{"leader", "next_leader"} {
				runWhileBusy(t, name+"/"+role+"/"+position, func(s *busyScenario) {
					normal := s.measureWorstLatency(2 * time.Second)
					slowDown(s, s.Replicas(ledger)[index])
					s.measureWorstLatency(3 * time.Second)
					worst := s.measureWorstLatency(4 * time.Second)
					s.expect(worst <= normal*3/2, "the worst latency is %v after 3s, expected at most 1.5 times %v", worst, normal)
					s.expectViewChanges(uint64(1 - index))
				})
			}
		}
	}
}

func TestVerySlowLeaderIsReplacedAfterTwoRounds(t *testing.T) {
	t.Parallel()
	runWhileBusy(t, "source", func(s *busyScenario) {
		// The backoff after this pause keeps the slow syncs from counting as silence.
		leader := s.FindLeader(source)
		leader.Pause()
		s.measureWorstLatency(2 * time.Second)
		leader.Resume()
		s.measureWorstLatency(10 * time.Second)
		s.FindLeader(source).SyncDuration = 350 * time.Millisecond
		s.measureWorstLatency(time.Second)
		s.expectViewChanges(2)
	})
}

func TestEquallySlowReplicasKeepTheirLeader(t *testing.T) {
	t.Parallel()
	isInsideLedger := func(p *Packet) bool { return p.Frame != nil && p.From.ID.Ledger == p.To.ID.Ledger }
	for name, slowDown := range map[string]func(*busyScenario){
		"distant_replicas": func(s *busyScenario) {
			s.delayPackets(func() time.Duration { return 20 * time.Millisecond }, isInsideLedger)
		},
		"three_sites": func(s *busyScenario) {
			s.delayPackets(func() time.Duration { return 115 * time.Millisecond }, func(p *Packet) bool { return !isInsideLedger(p) })
		},
		"busy_host": func(s *busyScenario) {
			s.delayPackets(func() time.Duration { return time.Duration(s.Random.ExpFloat64() * float64(20*time.Millisecond)) }, isInsideLedger)
		},
		"slow_disks": func(s *busyScenario) {
			ApplyToNodes(s.Nodes, func(node *Node) { node.SyncDuration = 80 * time.Millisecond })
		},
		"shared_disk_stalls": func(s *busyScenario) {
			for _, duration := range []time.Duration{700 * time.Millisecond, 3 * time.Second} {
				s.stallSharedDisk(duration)
				s.measureWorstLatency(500 * time.Millisecond)
			}
		},
		"intermittent_load": func(s *busyScenario) {
			for range 5 {
				s.RunFor(3 * time.Second)
				s.measureWorstLatency(2 * time.Second)
			}
		},
	} {
		runWhileBusy(t, name, func(s *busyScenario) {
			slowDown(s)
			s.measureWorstLatency(30 * time.Second)
			s.expectViewChanges(0)
		})
	}
}

// Some of these stalls end just after a follower's deadline, so its probe of the disk is hardly late.
func TestSharedStallNearThePingDeadlineChangesNoView(t *testing.T) {
	t.Parallel()
	for duration := 300 * time.Millisecond; duration <= 400*time.Millisecond; duration += 20 * time.Millisecond {
		runWhileBusy(t, duration.String(), func(s *busyScenario) {
			s.stallSharedDisk(duration)
			s.measureWorstLatency(time.Second)
			s.expectViewChanges(0)
		})
	}
}

func TestStoppingLeaderHandsOver(t *testing.T) {
	t.Parallel()
	runWhileBusy(t, "source", func(s *busyScenario) {
		normal, leader := s.measureWorstLatency(2*time.Second), s.FindLeader(source)
		var worst time.Duration
		for startedAt := s.elapsed; !leader.machine.HandOver(); {
			leader.requestWakeup(0)
			worst = max(worst, s.measureWorstLatency(40*time.Millisecond))
			s.expect(s.elapsed-startedAt < 200*time.Millisecond, "the hand-over has not ended")
		}
		leader.Kill()
		worst = max(worst, s.measureWorstLatency(2*time.Second))
		s.expect(worst <= 2*normal, "the worst latency is %v, expected at most twice %v", worst, normal)
		s.expectViewChanges(1)
	})
}

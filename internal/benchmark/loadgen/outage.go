package loadgen

// maxOutageWeight replaces maxWeight while a ledger is down. Its operations cannot
// finish, and would otherwise stop the schedule of all others.
const maxOutageWeight = 1 << 20

// MaxCallCount is the client.Config.MaxInFlight at which no call of a run is rejected.
const MaxCallCount = 2 * maxOutageWeight

// updateWeightLimit needs s.mutex, and is called once a second. A ledger counts as
// down if only the others have finished transfers since the last call, or if tasks wait for it as their issuer.
func (s *scheduler) updateWeightLimit() {
	progressingCount := 0
	for ledger, series := range s.measurements.ByLedger {
		if series.Latency.Count > s.transferCounts[ledger] {
			progressingCount++
		}
		s.transferCounts[ledger] = series.Latency.Count
	}
	// After an outage the limit falls with the backlog.
	ceiling := s.weightLimit.Load()
	if progressingCount > 0 && (progressingCount < len(s.measurements.ByLedger) || len(s.blocked.tasks) > 0) {
		ceiling = maxOutageWeight
	}
	s.weightLimit.Store(min(s.weight.Load()+maxWeight, ceiling))
}

package loadgen

import "time"

// ComputeWindow describes the cross-ledger transfers that finished in the seconds
// of the run that lie between start and end, each rounded to a whole second.
func (m *Measurements) ComputeWindow(start, end time.Time) TransferFigures {
	first, last := start.Sub(m.Start).Round(time.Second), end.Sub(m.Start).Round(time.Second)
	var window Series
	for second, series := range m.BySecond {
		if offset := time.Duration(second) * time.Second; offset >= first && offset < last {
			window.addSeries(series)
		}
	}
	return window.computeFigures(last - first)
}

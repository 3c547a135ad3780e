package server

import "sync/atomic"

// diskSpaceMonitor keeps statfs off the event loop, because it blocks on a stalled volume.
type diskSpaceMonitor struct {
	// stateBytes is that of the last poll.
	stateBytes atomic.Int64
	checkSpace func(stateBytes int64, directory string) error
	volumes    []*volumeStatus
}

type volumeStatus struct {
	directory  string
	isChecking atomic.Bool
	shortage   atomic.Pointer[error]
}

func newDiskSpaceMonitor(checkSpace func(stateBytes int64, directory string) error, directories ...string) *diskSpaceMonitor {
	monitor := &diskSpaceMonitor{checkSpace: checkSpace}
	for _, directory := range directories {
		monitor.volumes = append(monitor.volumes, &volumeStatus{directory: directory})
	}
	return monitor
}

// pollShortage returns the result of the last checks, and starts one for each volume that has none running.
func (m *diskSpaceMonitor) pollShortage(stateBytes int64) (shortage error) {
	m.stateBytes.Store(stateBytes)
	for _, volume := range m.volumes {
		if last := volume.shortage.Load(); last != nil && shortage == nil {
			shortage = *last
		}
		if volume.isChecking.CompareAndSwap(false, true) {
			go func() {
				volume.shortage.Store(new(m.checkSpace(stateBytes, volume.directory)))
				volume.isChecking.Store(false)
			}()
		}
	}
	return shortage
}

package server

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestStalledVolumeDelaysNeitherCallerNorOtherVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errFull, resume, stalledCount := errors.New("full"), make(chan struct{}), 0
		defer close(resume)
		monitor := newDiskSpaceMonitor(func(_ int64, directory string) error {
			if directory == "data" {
				return errFull
			}
			stalledCount++
			<-resume
			return nil
		}, "archive", "data")
		var shortage error
		for range 3 {
			shortage = monitor.pollShortage(0)
			synctest.Wait()
		}
		if !errors.Is(shortage, errFull) || stalledCount != 1 {
			t.Fatalf("shortage is %v with %d stalled checks, expected %v with 1", shortage, stalledCount, errFull)
		}
	})
}

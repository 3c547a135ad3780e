package server

import "testing"

func TestDiskReserveFollowsStateAndFileSystemSize(t *testing.T) {
	const gibibyte = 1 << 30
	for _, test := range []struct {
		stateBytes, freeBytes, totalBytes int64
		isShort                           bool
	}{
		{0, 3 * gibibyte, 1000 * gibibyte, false},
		{0, gibibyte, 1000 * gibibyte, true},
		{2 * gibibyte, 3 * gibibyte, 1000 * gibibyte, true},
		{0, gibibyte, 4 * gibibyte, false},
	} {
		err := checkDiskReserve(test.stateBytes, test.freeBytes, test.totalBytes)
		if (err != nil) != test.isShort {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

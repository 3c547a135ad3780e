package blockdata

import (
	"bytes"
	"reflect"
	"testing"
)

func TestAppendedEventsEqualThoseOfTheStoredForm(t *testing.T) {
	for _, count := range []int{0, 1, 100, 5000} {
		appended := Events{Encoded: make([]byte, 0, 100), List: [][]byte{}}
		for index := range count {
			appended.AppendEvent(bytes.Repeat([]byte{byte(index)}, 1+index%200))
		}
		callCount := 0
		appended.HashList(func(taskCount int, work func(index int)) {
			callCount++
			for index := range taskCount {
				work(index)
			}
		})
		stored := Events{Encoded: appended.Encoded}
		if err := stored.BuildTree(); err != nil || len(stored.List) != count {
			t.Fatalf("the stored form has %d events and error %v, expected %d", len(stored.List), err, count)
		}
		if !reflect.DeepEqual(appended.List, stored.List) || appended.Root() != stored.Root() || callCount != 1 {
			t.Errorf("%d events: the lists or roots differ, or runParallel has %d calls, expected 1", count, callCount)
		}
		if count > 0 && &appended.List[0][0] != &stored.List[0][0] {
			t.Errorf("%d events: List retains an earlier buffer, expected it to alias Encoded", count)
		}
	}
}

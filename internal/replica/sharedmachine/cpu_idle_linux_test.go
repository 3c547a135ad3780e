package sharedmachine

import (
	"bufio"
	"strings"
	"testing"
)

func TestCPUTimesCoverOnlyTheAllowedCPUs(t *testing.T) {
	const stat = `cpu  9000 9000 9000 9000 9000 9000 9000 9000 0 0
cpu0 100 200 400 800 1600 3200 6400 12800 0 0
cpu1 1000 1000 1000 1000 1000 1000 1000 1000 0 0
cpu12 100 0 0 100 0 0 0 0 0 0
intr 1 2 3
`
	for preemptsNice, expected := range map[bool]cpuTimes{false: {busySeconds: 104, idleSeconds: 25}, true: {busySeconds: 102, idleSeconds: 27}} {
		times := parseCPUTimes(bufio.NewScanner(strings.NewReader(stat)), func(index int) bool { return index != 1 }, preemptsNice)
		if times != expected {
			t.Errorf("with preemptsNice %t, times are %+v, expected %+v", preemptsNice, times, expected)
		}
	}
}

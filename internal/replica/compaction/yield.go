package compaction

// recordsPerYield take about 0.1 ms in each pass over a frame.
const recordsPerYield = 512

// yielder calls FrameEncoder.Yield at even intervals. The zero value does nothing.
type yielder struct {
	yield       func()
	recordCount int
}

func (y *yielder) addRecords(count int) {
	y.recordCount += count
	if y.recordCount >= recordsPerYield {
		y.yieldNow()
	}
}

func (y *yielder) yieldNow() {
	y.recordCount = 0
	if y.yield != nil {
		y.yield()
	}
}

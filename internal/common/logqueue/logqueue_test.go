package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestStalledOutputDropsAndCountsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := StartWriter(output)
		for range maxQueuedLines + 4 {
			_, _ = writer.Write([]byte("entry\n")) // It never fails.
			synctest.Wait()
		}
		go func() {
			writer.Close()
			output.Close()
		}()
		content, err := io.ReadAll(reader)
		if count := strings.Count(string(content), "entry\n"); err != nil || count != maxQueuedLines+1 || !strings.Contains(string(content), `"count":3`) {
			t.Errorf("the log has %d entries with error %v, expected %d and a count of 3 dropped ones", count, err, maxQueuedLines+1)
		}
	})
}

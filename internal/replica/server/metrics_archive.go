package server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tevora-clearing/tessera/internal/replica/bucket"
)

// archiveMeasurementTimeout is how long a scrape waits for the archive volume.
const archiveMeasurementTimeout = 2 * time.Second

// writeArchiveSpace omits the metric if the volume fails or stalls.
func (c collector) writeArchiveSpace(output metricWriter) {
	results := c.archiveMeasurements.DoChan(c.archiveDirectory, func() (any, error) {
		freeBytes, _, err := measureDiskSpace(c.archiveDirectory)
		return float64(freeBytes), err
	})
	select {
	case result := <-results:
		if result.Err == nil {
			output.writeGauge("archive_free_bytes", "Free space for the archive directory.", result.Val.(float64))
		}
	case <-time.After(archiveMeasurementTimeout):
	}
}

func (c collector) writeBucketStatus(output metricWriter) {
	var status bucket.Status
	if c.server.bucket != nil {
		status = c.server.bucket.GetStatus()
	}
	output.writeFlag("bucket_unavailable", "Whether the last check of archive_url failed.", status.Err != nil)
	output.writeGauge("bucket_backlog_bytes", "Finished archive files that archive_url lacks.", float64(status.BacklogBytes))
	output.writeGauge("bucket_height", "The highest block in archive_url.", float64(status.Height))
	output.writeGauge("bucket_damaged_blocks", "Blocks in archive_url that await their repair.", float64(status.DamagedBlocks))
	output.writeGauge("bucket_unindexed_blocks", "Blocks in archive_url that its index lacks.", float64(status.UnindexedBlocks))
	output.writeGauge("bucket_index_runs", "The runs of the index in archive_url.", float64(status.IndexRunCount))
	requests := status.Requests
	if requests == nil {
		return
	}
	for kind, counter := range map[string]*atomic.Uint64{
		"reads": &requests.Reads, "writes": &requests.Writes, "lists": &requests.Lists, "deletes": &requests.Deletes,
		"failures": &requests.Failures, "read_bytes": &requests.ReadBytes, "written_bytes": &requests.WrittenBytes,
	} {
		output.write("bucket_events_total", "Requests to archive_url.", prometheus.CounterValue, float64(counter.Load()), prometheus.Labels{"kind": kind})
	}
}

package server

import "time"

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

package chaos

import (
	"fmt"
	"os"
)

// ResourceSample is the resource use of the running replicas at one time. It
// is zero on systems without /proc.
type ResourceSample struct {
	Second           int `json:"second"`
	TotalResidentMiB int `json:"total_resident_mib"`
	MaxResidentMiB   int `json:"max_resident_mib"`
	TotalOpenFiles   int `json:"total_open_files"`
	MaxOpenFiles     int `json:"max_open_files"`
}

func (c *Cluster) sampleResources(second int) ResourceSample {
	sample := ResourceSample{Second: second}
	for _, current := range c.processes {
		directory := fmt.Sprintf("/proc/%d/", c.FindPID(current.id))
		// A process that is not running has neither file, and counts as 0.
		memory, _ := os.ReadFile(directory + "statm")
		files, _ := os.ReadDir(directory + "fd")
		var virtualPages, residentPages int
		_, _ = fmt.Sscan(string(memory), &virtualPages, &residentPages)
		residentMiB := residentPages * os.Getpagesize() >> 20
		sample.TotalResidentMiB, sample.MaxResidentMiB = sample.TotalResidentMiB+residentMiB, max(sample.MaxResidentMiB, residentMiB)
		sample.TotalOpenFiles, sample.MaxOpenFiles = sample.TotalOpenFiles+len(files), max(sample.MaxOpenFiles, len(files))
	}
	return sample
}

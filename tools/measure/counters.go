package main

import (
	"context"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/proof"
)

const (
	// scrapeTimeout keeps a blocked replica from delaying the next sample.
	scrapeTimeout = time.Second
	sectorsPerMiB = 2048
)

// counters are cumulative values by name. A value that could not be read is absent.
type counters map[string]float64

// readMachineCounters covers all CPUs, and the disk that holds directory.
func readMachineCounters(directory string) counters {
	result := counters{}
	result.addCPUCounters()
	result.addDiskCounters(directory)
	return result
}

func (c counters) addCPUCounters() {
	kernel, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	stat, err := kernel.Stat()
	if err != nil {
		return
	}
	total := stat.CPUTotal
	c["user"], c["system"] = total.User+total.Nice, total.System+total.IRQ+total.SoftIRQ
	c["idle"], c["steal"] = total.Idle+total.Iowait, total.Steal
	for _, resource := range []string{"cpu", "io", "memory"} {
		pressure, err := kernel.PSIStatsForResource(resource)
		if err == nil {
			c[resource+"_pressure"] = float64(pressure.Some.Total) / 1e6
		}
	}
}

func (c counters) addDiskCounters(directory string) {
	var file syscall.Stat_t
	statErr := syscall.Stat(directory, &file)
	kernel, err := blockdevice.NewDefaultFS()
	if statErr != nil || err != nil {
		return
	}
	disks, _ := kernel.ProcDiskstats()
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) != uint64(file.Dev) { //nolint:unconvert // Dev is an int32 on macOS.
			continue
		}
		c["read_mib"], c["written_mib"] = float64(disk.ReadSectors)/sectorsPerMiB, float64(disk.WriteSectors)/sectorsPerMiB
		c["discarded_mib"], c["disk_busy"] = float64(disk.DiscardSectors)/sectorsPerMiB, float64(disk.IOsTotalTicks)/1000
		c["writes"], c["write_ms"] = float64(disk.WriteIOs), float64(disk.WriteTicks)
		c["flushes"], c["flush_ms"] = float64(disk.FlushRequestsCompleted), float64(disk.TimeSpentFlushing)
	}
}

// scrapeBusiestLedger returns the Prometheus counters of each of its replicas.
func (n *network) scrapeBusiestLedger(ctx context.Context) (result [proof.ReplicaCount]counters) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var scraping sync.WaitGroup
	for index := range uint8(proof.ReplicaCount) {
		config, err := n.LoadConfig(proof.ReplicaID{Ledger: busiestLedger, Index: index})
		if err == nil {
			scraping.Go(func() { result[index] = scrapeCounters(ctx, config.MonitorAddress) })
		}
	}
	scraping.Wait()
	return result
}

// scrapeCounters names a counter by its label "kind", if it has one. It returns nil if the replica does not answer.
func scrapeCounters(ctx context.Context, monitorAddress string) counters {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+monitorAddress+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil
	}
	result := counters{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			for _, pair := range metric.GetLabel() {
				if pair.GetName() == "kind" {
					name = pair.GetValue()
				}
			}
			result[name] += metric.GetCounter().GetValue()
		}
	}
	return result
}

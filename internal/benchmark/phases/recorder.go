// Package phases shows where the time of a benchmark goes. It records machines and replicas,
// joins their records with a load generator's sampled orders, and builds a report.
package phases

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/proof"
)

// sampleInterval is also the timeout of a replica's response.
const sampleInterval = 2 * time.Second

// Sample is the state of one machine and its replicas at one time.
type Sample struct {
	Host     string
	Time     time.Time
	Machine  Counters
	Replicas map[proof.ReplicaID]ReplicaSample
}

// ReplicaSample has the records that the replica has added since its previous sample.
type ReplicaSample struct {
	Counters    Counters
	FastestSync time.Duration
	Records     []tracing.Record
}

// monitoredReplica is the recorder's state of one replica.
type monitoredReplica struct {
	id      proof.ReplicaID
	address string
	cursor  uint64
}

// RecordHost writes samples of network.Host to output until ctx ends, and then a last one. A replica that does not answer has no sample.
func RecordHost(ctx context.Context, network *devnet.Network, output io.Writer) error {
	var replicas []*monitoredReplica
	for _, id := range network.ListReplicas() {
		config, err := network.LoadConfig(id)
		if err != nil {
			return err
		}
		replicas = append(replicas, &monitoredReplica{id: id, address: config.MonitorAddress})
	}
	// A transport of its own ignores proxy settings.
	client := &http.Client{Timeout: sampleInterval, Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	encoder := gob.NewEncoder(output)
	err := encoder.Encode(sampleHost(network, client, replicas))
	for isRunning := true; isRunning && err == nil; {
		isRunning = timing.Sleep(ctx, sampleInterval)
		err = encoder.Encode(sampleHost(network, client, replicas))
	}
	return err
}

func sampleHost(network *devnet.Network, client *http.Client, replicas []*monitoredReplica) Sample {
	sample := Sample{Host: network.Host, Time: time.Now(), Machine: ReadMachineCounters(network.Directory), Replicas: map[proof.ReplicaID]ReplicaSample{}}
	var mutex sync.Mutex
	var fetching sync.WaitGroup
	for _, replica := range replicas {
		fetching.Go(func() {
			page, err := replica.fetchPage(client)
			if err != nil {
				return
			}
			counters := Counters{
				"loop": page.LoopTime.Seconds(), "sync": page.SyncTime.Seconds(), "syncs": float64(page.SyncCount),
				"send": page.SendTime.Seconds(), "sent_mib": float64(page.SentBytes) / bytesPerMiB,
			}
			// The lock also keeps these reads to one CPU.
			mutex.Lock()
			defer mutex.Unlock()
			counters.addProcessCounters(network.FindPID(replica.id))
			sample.Replicas[replica.id] = ReplicaSample{Counters: counters, FastestSync: page.FastestSync, Records: page.Records}
		})
	}
	fetching.Wait()
	return sample
}

func (r *monitoredReplica) fetchPage(client *http.Client) (page tracing.Page, err error) {
	url := fmt.Sprintf("http://%s/debug/phases?cursor=%d", r.address, r.cursor)
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil)
	if err != nil {
		return page, err
	}
	response, err := client.Do(request)
	if err != nil {
		return page, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return page, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	err = gob.NewDecoder(response.Body).Decode(&page)
	if err == nil {
		r.cursor = page.NextCursor
	}
	return page, err
}

// ReadSamples decodes the output of RecordHost. It ignores an incomplete last sample, since the recorder may be running or killed.
func ReadSamples(input io.Reader) (samples []Sample, err error) {
	for decoder := gob.NewDecoder(input); ; {
		var sample Sample
		switch err := decoder.Decode(&sample); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return samples, nil
		case err != nil:
			return nil, fmt.Errorf("sample %d of the recording: %w", len(samples), err)
		}
		samples = append(samples, sample)
	}
}

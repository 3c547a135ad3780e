package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
)

const (
	// agingStepIDCount consumed IDs fill about one log segment.
	agingStepIDCount = 100_000
	agingStepDelay   = 5 * time.Second
)

func (r *recorder) consumeIDs(ledger label.LedgerID, count int) error {
	log.Printf("consuming %d IDs at ledger %d", count, ledger)
	return r.runOperatorCommand("bench", "age", "--ledger", fmt.Sprint(ledger), "--consumed-ids", fmt.Sprint(count))
}

func (r *recorder) ageUntilCompacted(cluster *chaos.Cluster) error {
	for {
		starts, err := findLogStarts(cluster)
		if err != nil || starts[0] > 1 {
			return err
		}
		if err := r.consumeIDs(0, agingStepIDCount); err != nil {
			return err
		}
		time.Sleep(agingStepDelay)
	}
}

// findLogStarts returns, for each ledger, the lowest height in the log of any of its replicas.
// Only the compact archive can serve the blocks below it.
func findLogStarts(cluster *chaos.Cluster) (map[label.LedgerID]uint64, error) {
	starts := map[label.LedgerID]uint64{}
	for _, id := range cluster.ListReplicas() {
		config, err := cluster.LoadConfig(id)
		if err != nil {
			return nil, err
		}
		segments, _ := fs.Glob(os.DirFS(config.DataDirectory), "*.log") // The pattern is valid.
		if len(segments) == 0 {
			return nil, fmt.Errorf("%s has no log segment", config.DataDirectory)
		}
		height, err := strconv.ParseUint(strings.TrimSuffix(segments[0], ".log"), 10, 64)
		if err != nil {
			return nil, err
		}
		if id.Index == 0 || height < starts[id.Ledger] {
			starts[id.Ledger] = height
		}
	}
	return starts, nil
}

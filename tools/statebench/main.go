// Command statebench measures the storage of one replica's state as it ages: the bytes that
// checkpoints write, memory, start time and lookup time. It uses the production tables and
// files with synthetic records, and no consensus. It prints one JSON object.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
)

type options struct {
	ConsumedIDCount int `json:"consumed_ids"`
	ReceiptCount    int `json:"receipts"`
	// AgeingIDCount IDs are consumed between two checkpoints of the ageing.
	AgeingIDCount int `json:"ageing_ids_per_checkpoint"`
	// TransferCount transfers lie between two of CheckpointCount later checkpoints.
	TransferCount   int `json:"transfers_per_checkpoint"`
	CheckpointCount int `json:"checkpoints"`
}

func main() {
	var o options
	flag.IntVar(&o.ConsumedIDCount, "consumed-ids", 30_000_000, "tombstones to create; each takes 29 bytes of disk")
	flag.IntVar(&o.ReceiptCount, "receipts", 5_000_000, "live receipts, each with a registry entry")
	flag.IntVar(&o.AgeingIDCount, "ageing-ids-per-checkpoint", 120_000, "IDs consumed between two checkpoints of the ageing")
	flag.IntVar(&o.TransferCount, "transfers-per-checkpoint", 35_000, "transfers between two checkpoints after the ageing")
	flag.IntVar(&o.CheckpointCount, "checkpoints", 300, "checkpoints after the ageing")
	parentDirectory := flag.String("directory", os.TempDir(), "where to create the temporary data directory")
	flag.Parse()
	result, err := runInDirectory(*parentDirectory, o)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "statebench:", err)
		os.Exit(1)
	}
}

func runInDirectory(parentDirectory string, o options) (_ *report, err error) {
	if min(o.ConsumedIDCount, o.ReceiptCount, o.AgeingIDCount, o.TransferCount, o.CheckpointCount) < 1 {
		return nil, fmt.Errorf("every count must be positive: %+v", o)
	}
	directory, err := os.MkdirTemp(parentDirectory, "statebench")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	return measureState(directory, o)
}

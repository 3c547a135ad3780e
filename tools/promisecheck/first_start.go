package main

import (
	"context"
	"errors"
	"log"
	"os"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
)

const (
	firstStartDelay = 3 * time.Second
	recoveryTimeout = 2 * time.Minute
)

// recreateDisks gives the stopped replicas with one of indexes a new data directory, as 'replica create --new-ledger' does on a new machine.
func recreateDisks(cluster *chaos.Cluster, indexes ...uint8) error {
	for _, id := range cluster.ListReplicas() {
		config, err := cluster.LoadConfig(id)
		if err == nil && slices.Contains(indexes, id.Index) {
			err = errors.Join(os.RemoveAll(config.DataDirectory), os.RemoveAll(config.FindMarkPath()), server.CreateDataDirectory(config))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// delayFirstStart restarts an unused cluster from new disks, without replica 3 of
// each ledger. finishFirstStart starts those, and then recreates the disk of each
// first leader, which has signed blocks by then.
func delayFirstStart(ctx context.Context, cluster *chaos.Cluster) (finishFirstStart func() error, err error) {
	startLate, lateError := cluster.InjectFault(ctx, chaos.Fault{Kind: chaos.Kill, Target: "*/3"})
	startOthers, err := cluster.InjectFault(ctx, chaos.Fault{Kind: chaos.Kill, Target: "*"})
	err = errors.Join(lateError, err, cluster.Stop(), recreateDisks(cluster, 0, 1, 2, 3))
	if err != nil {
		return nil, err
	}
	return func() error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		time.Sleep(firstStartDelay)
		log.Print("starting replica 3 of each ledger for the first time")
		if err := errors.Join(startLate(), cluster.Start(ctx)); err != nil {
			return err
		}
		log.Print("recreating the disk of replica 0 of each ledger")
		startLeaders, err := cluster.InjectFault(ctx, chaos.Fault{Kind: chaos.Kill, Target: "*/0"})
		if err != nil {
			return err
		}
		return errors.Join(recreateDisks(cluster, 0), startLeaders(), cluster.Start(ctx))
	}, startOthers()
}

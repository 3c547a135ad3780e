package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// The suffixes name siblings of a data directory.
	oldSuffix, originalSuffix, backupSuffix = ".old", ".original", ".backup"
	// oldDiskCallTimeout exceeds the time in which a restarted ledger answers again.
	oldDiskCallTimeout = 8 * time.Second
	pauseDelay         = 200 * time.Millisecond
)

// ledgerOperator follows docs/backup.md for one ledger.
type ledgerOperator struct {
	*recorder
	cluster *chaos.Cluster
	ledger  label.LedgerID
}

// replicaFiles locates one replica of the operator's ledger.
type replicaFiles struct {
	id                        proof.ReplicaID
	configPath, dataDirectory string
}

// recordDiskReplacements starts one, two, three and four replicas of a ledger on old disks, and
// replaces all disks of another by empty ones. Different ledgers do so concurrently.
func (r *recorder) recordDiskReplacements(cluster *chaos.Cluster) error {
	var group errgroup.Group
	for ledger := range min(r.ledgerCount, proof.ReplicaCount+1) {
		o := &ledgerOperator{r, cluster, label.LedgerID(ledger)}
		group.Go(func() (err error) {
			for oldCount := ledger + 1; oldCount <= proof.ReplicaCount && err == nil; oldCount += r.ledgerCount {
				err = o.recordOldDisks(oldCount)
			}
			if err == nil && ledger == proof.ReplicaCount%r.ledgerCount {
				err = o.replaceDisksInTurn()
			}
			if err != nil {
				r.cancel() // The ledger may stay halted, and every later call would wait for it.
			}
			return err
		})
	}
	return group.Wait()
}

// visitReplicas calls visit concurrently for the first count replicas.
func (o *ledgerOperator) visitReplicas(count int, visit func(replicaFiles) error) error {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error {
			id := proof.ReplicaID{Ledger: o.ledger, Index: uint8(index)}
			config, err := o.cluster.LoadConfig(id)
			if err != nil {
				return err
			}
			return visit(replicaFiles{id, o.cluster.ConfigPath(id), config.DataDirectory})
		})
	}
	return group.Wait()
}

// runDuringFault applies a fault of kind to the first count replicas while action runs.
func (o *ledgerOperator) runDuringFault(kind chaos.Kind, count int, action func() error) error {
	var targets []string
	for index := range count {
		targets = append(targets, fmt.Sprintf("%d/%d", o.ledger, index))
	}
	endFault, err := o.cluster.InjectFault(o.ctx, chaos.Fault{Kind: kind, Target: chaos.Selector(strings.Join(targets, ","))})
	if err != nil {
		return err
	}
	return errors.Join(action(), endFault())
}

func (o *ledgerOperator) waitUntilReady() error {
	ctx, cancel := context.WithTimeout(o.ctx, recoveryTimeout)
	defer cancel()
	return o.visitReplicas(proof.ReplicaCount, func(replica replicaFiles) error {
		for ; ; time.Sleep(retryDelay) {
			status := o.cluster.GetReplicaStatus(o.ctx, replica.id)
			if isReady(ctx, status.MonitorAddress) {
				return nil
			}
			if ctx.Err() != nil {
				return fmt.Errorf("replica %v is not ready after %v: %s", replica.id, recoveryTimeout, status.Cause)
			}
		}
	})
}

func isReady(ctx context.Context, monitorAddress string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+monitorAddress+"/ready", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// recordOldDisks sells a receipt, and restarts oldCount replicas on copies from before that sale.
func (o *ledgerOperator) recordOldDisks(oldCount int) error {
	log.Printf("ledger %d: copying %d data directories", o.ledger, oldCount)
	sold, err := o.createReceiptAlong([]label.LedgerID{o.ledger})
	if err != nil {
		return err
	}
	if err := o.copyDataDirectories(oldCount); err != nil {
		return err
	}
	_, err = o.moveReceipt(sold, o.ledger, o.owners[1].PublicKey())
	if err != nil {
		return err
	}
	lastHeight := o.readCommonHeight()
	err = o.runDuringFault(chaos.Kill, oldCount, func() error { return o.swapDataDirectories(oldCount, oldSuffix, originalSuffix) })
	if err != nil {
		return err
	}
	secondSale, err := o.signTransfer(sold, o.ledger, o.owners[2].PublicKey(), client.Options{Lifetime: recoveryTimeout})
	if err != nil {
		return err
	}
	o.callOnOldDisks(oldCount, secondSale, sold.ID)
	log.Printf("ledger %d: recovering from %d old disks", o.ledger, oldCount)
	if oldCount > 1 {
		err = o.runDuringFault(chaos.Stop, proof.ReplicaCount, func() error { return o.recoverStoppedLedger(oldCount, lastHeight) })
	}
	if err == nil {
		err = o.waitUntilReady()
	}
	if err != nil {
		return err
	}
	o.submitUntilFinal(secondSale, callTimeout)
	return o.removeCopies()
}

// readCommonHeight returns a height that every replica has reached, because each adopts its own backup.
func (o *ledgerOperator) readCommonHeight() uint64 {
	height := uint64(math.MaxUint64)
	for index := range uint8(proof.ReplicaCount) {
		height = min(height, o.cluster.GetReplicaStatus(o.ctx, proof.ReplicaID{Ledger: o.ledger, Index: index}).Height)
	}
	return height
}

func (o *ledgerOperator) copyDataDirectories(count int) error {
	if count == proof.ReplicaCount {
		// recoverStoppedLedger updates these backups.
		if err := o.visitReplicas(count, o.backUpReplica); err != nil {
			return err
		}
	}
	return o.runDuringFault(chaos.Pause, count, func() error {
		time.Sleep(pauseDelay)
		return o.visitReplicas(count, func(replica replicaFiles) error {
			return os.CopyFS(replica.dataDirectory+oldSuffix, os.DirFS(replica.dataDirectory))
		})
	})
}

func (o *ledgerOperator) backUpReplica(replica replicaFiles) error {
	return o.runOperatorCommand("replica", "backup", "--config", replica.configPath, "--output", replica.dataDirectory+backupSuffix)
}

func (o *ledgerOperator) swapDataDirectories(count int, installedSuffix, removedSuffix string) error {
	return o.visitReplicas(count, func(replica replicaFiles) error {
		path := replica.dataDirectory
		return errors.Join(os.Rename(path, path+removedSuffix), os.Rename(path+installedSuffix, path))
	})
}

func (o *ledgerOperator) callOnOldDisks(oldCount int, secondSale order, sold receipt.ID) {
	secondSale.terms.OldDiskCount = oldCount
	var group errgroup.Group
	group.Go(func() error { o.submitOrder(secondSale, oldDiskCallTimeout); return nil })
	o.recordCall(call{Kind: callClaims, Ledger: o.ledger, OldDiskCount: oldCount}, oldDiskCallTimeout, func(ctx context.Context, recorded *call) (err error) {
		recorded.Views, err = o.reader.ReadClaims(ctx, o.ledger, sold)
		return err
	})
	_ = group.Wait() // The errors are in the record.
}

// recoverStoppedLedger uses a different procedure for each oldCount.
func (o *ledgerOperator) recoverStoppedLedger(oldCount int, lastHeight uint64) (err error) {
	if oldCount == 2 {
		arguments := []string{"replica", "rebuild"}
		for index, flagName := range []string{"--lost", "--lost", "--intact", "--intact"} {
			arguments = append(arguments, flagName, o.cluster.ConfigPath(proof.ReplicaID{Ledger: o.ledger, Index: uint8(index)}))
		}
		err = o.runOperatorCommand(arguments...)
	} else {
		err = o.swapDataDirectories(oldCount, originalSuffix, oldSuffix)
	}
	if err != nil || oldCount < proof.ReplicaCount {
		return err
	}
	return o.adoptBackups(lastHeight)
}

// adoptBackups gives each replica its own backup. Only a quorum must have synced
// the block at lastHeight, so one replica may need a peer's backup instead.
func (o *ledgerOperator) adoptBackups(lastHeight uint64) error {
	var mutex sync.Mutex
	var behind, adopted []replicaFiles
	err := o.visitReplicas(proof.ReplicaCount, func(replica replicaFiles) error {
		err := o.backUpReplica(replica)
		if err == nil {
			err = o.restoreAndAdopt(replica, replica, lastHeight)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil && strings.Contains(err.Error(), fmt.Sprintf("expected at least %d", lastHeight)) && len(behind) < proof.MaxFaultyReplicas {
			behind = append(behind, replica)
			return nil
		}
		adopted = append(adopted, replica)
		return err
	})
	if err != nil || len(behind) == 0 {
		return err
	}
	return o.restoreAndAdopt(behind[0], adopted[0], lastHeight)
}

func (o *ledgerOperator) restoreAndAdopt(replica, backedUp replicaFiles, lastHeight uint64) error {
	return errors.Join(os.RemoveAll(replica.dataDirectory),
		o.runOperatorCommand("replica", "restore", "--config", replica.configPath, "--input", backedUp.dataDirectory+backupSuffix),
		o.runOperatorCommand("replica", "adopt", "--config", replica.configPath, "--height", fmt.Sprint(lastHeight)))
}

func (o *ledgerOperator) removeCopies() error {
	return o.visitReplicas(proof.ReplicaCount, func(replica replicaFiles) error {
		path := replica.dataDirectory
		return errors.Join(os.RemoveAll(path+oldSuffix), os.RemoveAll(path+originalSuffix), os.RemoveAll(path+backupSuffix))
	})
}

// replaceDisksInTurn gives each replica an empty disk once the previous one is ready. Only rebuilt replicas then serve the history.
func (o *ledgerOperator) replaceDisksInTurn() error {
	for index := range proof.ReplicaCount {
		log.Printf("ledger %d: replacing the disk of replica %d", o.ledger, index)
		restart, err := o.cluster.InjectFault(o.ctx, chaos.Fault{Kind: chaos.Wipe, Target: chaos.Selector(fmt.Sprintf("%d/%d", o.ledger, index))})
		if err == nil {
			err = errors.Join(restart(), o.waitUntilReady())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

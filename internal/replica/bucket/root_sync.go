package bucket

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

const rootCheckInterval = 15 * time.Second

var errCatchingUp = errors.New("the replica's log has not reached the end of its bucket")

func (a *Archive) watchRoot() (pause time.Duration, _ error) {
	_, err := a.refreshRoot()
	return rootCheckInterval, err
}

// refreshRoot must precede the writes of each step, so that a replica on an old directory builds on nothing outdated.
func (a *Archive) refreshRoot() (*root, error) {
	a.rootMutex.Lock()
	defer a.rootMutex.Unlock()
	_, err := a.synchronizeRoot()
	return a.root.Load(), err
}

// synchronizeRoot makes the replica and the bucket agree on the most complete root. It requires the rootMutex.
func (a *Archive) synchronizeRoot() (objects []objectstore.Object, err error) {
	// Until a wiped replica has a snapshot, it may not know its own earlier keys.
	if a.store.CommittedHeight() == 0 {
		return nil, errCatchingUp
	}
	defer func() {
		a.stateMutex.Lock()
		defer a.stateMutex.Unlock()
		a.rootErr = err
	}()
	if err := a.maybeDiscardForkedRoot(); err != nil {
		return nil, err
	}
	objects, err = a.config.Objects.ListAllObjects(a.ctx, rootDirectory)
	if err != nil {
		return nil, err
	}
	current := a.root.Load()
	later, err := a.findLaterRoot(objects, current)
	switch {
	case err != nil:
		return nil, err
	case later != nil:
		return objects, a.adoptRoot(later)
	case current == nil:
		a.setRoot(newEmptyRoot(a.config.Owner))
		return objects, nil
	default:
		return objects, a.restoreRootCopies(objects, current)
	}
}

// findLaterRoot returns the valid root with the highest name above that of current, or nil.
func (a *Archive) findLaterRoot(objects []objectstore.Object, current *root) (*root, error) {
	for _, object := range slices.Backward(objects) {
		if current != nil && strings.TrimSuffix(object.Name, path.Ext(object.Name)) <= current.name {
			break
		}
		encoded, err := a.readSigned(path.Join(rootDirectory, object.Name))
		if err == nil {
			return parseRoot(encoded)
		}
		if !isDamage(err) {
			return nil, err
		}
		if !a.invalidRoots[object.Name] {
			a.config.Logger.Error("ignoring an invalid root in archive_url", "error", err)
			a.invalidRoots[object.Name] = true
		}
	}
	return nil, nil
}

// adoptRoot waits until the replica's own chain has reached the root's last block.
func (a *Archive) adoptRoot(later *root) error {
	lastHeight := later.Blocks.GetEndHeight() - 1
	if lastHeight > a.store.CommittedHeight() {
		return fmt.Errorf("the bucket ends at height %d, but the replica has only %d", lastHeight, a.store.CommittedHeight())
	}
	if err := a.checkChain(later); err != nil {
		return err
	}
	a.config.Logger.Info("using the history in archive_url", "first_height", later.Blocks[0].FirstHeight, "last_height", lastHeight)
	a.scrubber.requestAudit()
	return a.saveRoot(later)
}

func (a *Archive) saveRoot(next *root) error {
	if err := a.store.WriteRemoteRecord(storage.RemoteRecord{Blocks: next.Blocks, Root: next.encoded}); err != nil {
		return err
	}
	a.setRoot(next)
	return nil
}

// restoreRootCopies writes current again if objects lack a copy of it.
func (a *Archive) restoreRootCopies(objects []objectstore.Object, current *root) error {
	const signatureBytes = 32 + 64
	isComplete := !slices.ContainsFunc(rootSuffixes, func(suffix string) bool {
		return !slices.Contains(objects, objectstore.Object{Name: current.name + suffix, SizeBytes: int64(signatureBytes + len(current.encoded))})
	})
	if isComplete || current.name == "" {
		return nil
	}
	a.config.Logger.Error("archive_url lacks the replica's latest root, so it has changed, lost objects or been set back; checking all objects",
		"generation", current.Generation)
	a.scrubber.requestAudit()
	return a.writeRoot(current)
}

func (a *Archive) writeRoot(next *root) error {
	for _, suffix := range rootSuffixes {
		if err := a.writeSigned(path.Join(rootDirectory, next.name+suffix), next.encoded); err != nil {
			return err
		}
	}
	return nil
}

// changeRoot durably applies change to the latest root. All objects that the result needs must be verified.
func (a *Archive) changeRoot(change func(*root)) error {
	a.rootMutex.Lock()
	defer a.rootMutex.Unlock()
	objects, err := a.synchronizeRoot() // A write that has failed may have taken effect.
	if err != nil {
		return err
	}
	next, err := a.root.Load().deriveSuccessor(change)
	if err == nil {
		err = a.writeRoot(next)
	}
	if err == nil {
		err = a.saveRoot(next)
	}
	if err != nil {
		return err
	}
	for _, object := range objects {
		// The root of another lineage can be the only record of its objects.
		if strings.Contains(object.Name, fmt.Sprintf("_%016x_", next.Lineage)) {
			_ = a.config.Objects.DeleteObject(a.ctx, path.Join(rootDirectory, object.Name)) // The next change tries again.
		}
	}
	return nil
}

// ReadStoredHeights returns the blocks that the bucket of a stopped replica has, by its root.
// It needs only the Objects, Owner, IsOwnKey and Verifier of config.
func ReadStoredHeights(ctx context.Context, config Config) (storage.HeightSet, error) {
	a := New(config)
	defer a.Close()
	defer context.AfterFunc(ctx, a.cancel)()
	objects, err := a.config.Objects.ListAllObjects(a.ctx, rootDirectory)
	if err != nil {
		return nil, err
	}
	latest, err := a.findLaterRoot(objects, nil)
	if latest == nil {
		return nil, err
	}
	return latest.Blocks, err
}

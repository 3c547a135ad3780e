package wallet

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/client"
)

var errNameChanged = errors.New("the file of an owner's name has changed")

// deferredNames holds the cached names that one build has used without a check of their files.
type deferredNames struct {
	startTime int64
	mutex     sync.Mutex
	names     []*resolvedName
	isStale   bool
}

// checkNames returns errNameChanged if it has ever found a changed file.
func (d *deferredNames) checkNames() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStale = d.isStale || slices.ContainsFunc(d.names, func(name *resolvedName) bool { return !name.isCurrent(d.startTime) })
	if d.isStale {
		return errNameChanged
	}
	return nil
}

// acceptName reports whether cached is current, or will be checked before its use.
func (w *Wallet) acceptName(cached *resolvedName) bool {
	deferred := w.deferredNames
	if deferred == nil {
		return cached.isCurrent(readClock())
	}
	deferred.mutex.Lock()
	defer deferred.mutex.Unlock()
	deferred.names = append(deferred.names, cached)
	return true
}

// BuildRequest is operation.BuildRequest for a service with many concurrent calls. It checks the files of cached names
// only before it signs. While it read the inputs, another call has usually done that (journal/gateway-cost.md).
func (w *Wallet) BuildRequest(ctx context.Context, operation Operation) (*client.Request, error) {
	if w.parsedOwners == nil {
		deferred := &deferredNames{startTime: readClock()}
		request, err := operation.BuildRequest(ctx, &Wallet{
			Client: w.Client, Profile: w.Profile, Locator: w.Locator, parent: w, deferredNames: deferred, AuthorizeSigning: deferred.checkNames,
		})
		if deferred.checkNames() == nil {
			return request, err
		}
		if request != nil {
			request.ReleaseInputs()
		}
	}
	return operation.BuildRequest(ctx, w)
}

package tradefile

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/receipt"
)

const maxConcurrentLookups = 64

// joinOutputChains gives an output number the chain of the output's ID, which a file that is sent again can also use.
func (r *inputResolver) joinOutputChains(trades []*Trade, findOutputs func(*Trade) ([]receipt.ID, error)) error {
	var mutex sync.Mutex
	lookups, ctx := errgroup.WithContext(context.Background())
	lookups.SetLimit(maxConcurrentLookups)
	for creator := range collectCreators(trades) {
		if ctx.Err() != nil {
			break
		}
		lookups.Go(func() error {
			outputs, err := findOutputs(creator)
			mutex.Lock()
			defer mutex.Unlock()
			for index, id := range outputs {
				if named := r.chains[chainKey{id: id}]; named != nil {
					r.chains[chainKey{creator: creator, outputIndex: index}] = named
				}
			}
			return err
		})
	}
	return lookups.Wait()
}

// collectCreators returns the set of the trades that create a receipt which another trade names by its output number.
func collectCreators(trades []*Trade) map[*Trade]bool {
	creators := map[*Trade]bool{}
	for _, trade := range trades {
		for _, use := range trade.inputs {
			if use.producer != nil && !use.producer.keepsIDs() {
				creators[use.producer] = true
			}
		}
	}
	return creators
}

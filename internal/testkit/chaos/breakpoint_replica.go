package chaos

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// newTrackedReplica returns a production replica whose inputs, outputs, executions and log pass through slot.
func newTrackedReplica(slot *trackerSlot, config replica.Config, host replica.Host, store replica.Store, now clock.Reading) (server.Machine, error) {
	newExecutor := config.NewExecutor // A dishonest ledger has one.
	config.NewExecutor = func(executor *ledger.Ledger, tables *table.Store) execution.Executor {
		if newExecutor != nil {
			return trackedExecutor{newExecutor(executor, tables), slot}
		}
		return trackedExecutor{executor, slot}
	}
	machine, err := replica.New(config, trackedHost{host, slot}, trackedStore{store, slot}, now)
	return trackedMachine{machine, slot}, err
}

type trackedMachine struct {
	server.Machine
	slot *trackerSlot
}

func (m trackedMachine) HandlePeerMessage(now clock.Reading, from proof.ReplicaID, frame []byte) {
	if m.slot.applyFilter(func(t *blockTracker) bool { return t.filterIncomingFrame(frame) }) {
		m.Machine.HandlePeerMessage(now, from, frame)
	}
}

func (m trackedMachine) HandleClientRequests(now clock.Reading, client session.Client, batch *api.RequestBatch) {
	if m.slot.applyFilter(func(t *blockTracker) bool { return t.filterRequests(batch) }) {
		m.Machine.HandleClientRequests(now, client, batch)
	}
}

type trackedHost struct {
	replica.Host
	slot *trackerSlot
}

func (h trackedHost) Send(to proof.ReplicaID, frame []byte) {
	if h.slot.applyFilter(func(t *blockTracker) bool { return t.filterOutgoingFrame(to, frame) }) {
		h.Host.Send(to, frame)
	}
}

func (h trackedHost) Respond(client session.ClientID, batch *api.ResponseBatch) {
	if h.slot.applyFilter((*blockTracker).mayDiscloseResults) {
		h.Host.Respond(client, batch)
	}
}

type trackedStore struct {
	replica.Store
	slot *trackerSlot
}

func (s trackedStore) AppendBlock(height uint64, block, lock []byte) {
	s.Store.AppendBlock(height, block, lock)
	s.slot.updateTracker(func(t *blockTracker) { t.appendedHeight = height })
}

func (s trackedStore) AppendLockedBlocks(firstHeight uint64, blocks [][]byte, lock []byte) {
	s.Store.AppendLockedBlocks(firstHeight, blocks, lock)
	s.slot.updateTracker(func(t *blockTracker) { t.appendedHeight = firstHeight + uint64(len(blocks)) - 1 })
}

func (s trackedStore) Sync() error {
	if err := s.Store.Sync(); err != nil {
		return err
	}
	s.slot.updateTracker((*blockTracker).recordSync)
	return nil
}

func (s trackedStore) AppendCommit(height uint64, time int64, certified, events []byte, indexKeys []uint64, ownerKeys ...uint64) {
	s.Store.AppendCommit(height, time, certified, events, indexKeys, ownerKeys...)
	s.slot.updateTracker(func(t *blockTracker) { t.recordCommit(height) })
}

type trackedExecutor struct {
	execution.Executor
	slot *trackerSlot
}

func (e trackedExecutor) ExecuteBlock(block ledger.BlockContext, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch, output ledger.Output) {
	tracked := &trackedOutput{Output: output, slot: e.slot}
	e.Executor.ExecuteBlock(block, requests, batches, tracked)
	e.slot.updateTracker(func(t *blockTracker) { t.recordExecution(block.Height, requests, batches, tracked) })
}

// trackedOutput collects the effects of one block on the breakpoint's order.
type trackedOutput struct {
	ledger.Output
	slot              *trackerSlot
	receivers         label.Set
	hasSelectedOutput bool
}

func (o *trackedOutput) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	o.Output.SendMessage(to, encoded, urgent)
	o.slot.updateTracker(func(t *blockTracker) {
		if t.isAboutOrder(t.ownLedger, encoded) {
			o.receivers.Add(to)
			o.hasSelectedOutput = o.hasSelectedOutput || wire.PeekKind(encoded) == t.Block.SentMessage
		}
	})
}

func (o *trackedOutput) EmitEvent(encoded []byte) {
	o.Output.EmitEvent(encoded)
	o.slot.updateTracker(func(t *blockTracker) {
		event, err := message.ParseEvent(encoded)
		o.hasSelectedOutput = o.hasSelectedOutput || (err == nil && event.Kind == t.Block.Event && event.ID == t.OrderID)
	})
}

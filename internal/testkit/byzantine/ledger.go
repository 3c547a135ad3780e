package byzantine

import (
	"encoding/binary"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// FloodOrderSize is the number of receipts in each order of a Flood.
	FloodOrderSize     = 100
	floodOrderLifetime = time.Minute
)

// MakeDishonest makes the replica that config and the returned host create a
// member of a dishonest ledger. All four replicas need it at every start, from
// the ledger's creation on, each with all four signers by replica index. The
// ledger behaves honestly until it commits a Lie.
func MakeDishonest(config *replica.Config, host replica.Host, signers [proof.ReplicaCount]signing.Signer) replica.Host {
	liar := &dishonestLedger{Host: host, id: config.ID.Ledger, network: config.Genesis.Network, signers: signers}
	config.NewExecutor = func(honest *ledger.Ledger, store *table.Store) execution.Executor {
		liar.honest, liar.settings, liar.withheld = honest, store.NewBlobTable("lie_settings", 1), store.NewBlobTable("withheld_messages", 8)
		return liar
	}
	return liar
}

// dishonestLedger wraps one replica's ledger, the ledger's Output and the replica's Host.
type dishonestLedger struct {
	replica.Host
	ledger.Output
	id      label.LedgerID
	network receipt.NetworkID
	signers [proof.ReplicaCount]signing.Signer

	honest   *ledger.Ledger
	settings *table.Table
	withheld *table.Table // receiver and message, by index from 0
}

// lieSettings is the replicated state that lies change.
type lieSettings struct {
	Policy
	forkVictims label.Set
	forkHeight  uint64
	forkTime    receipt.Timestamp
}

func (d *dishonestLedger) loadSettings() (settings lieSettings) {
	if value, found := d.settings.Get([]byte{0}); found {
		reader := codec.NewReader(value)
		settings.decode(&reader)
		reader.Advance(settings.forkVictims.DecodeAt(reader.Position()))
		settings.forkHeight, settings.forkTime = reader.ReadUint64(), receipt.Timestamp(reader.ReadUint64())
	}
	return settings
}

func (d *dishonestLedger) storeSettings(settings *lieSettings) {
	value := binary.BigEndian.AppendUint64(settings.forkVictims.AppendTo(settings.appendTo(nil)), settings.forkHeight)
	d.settings.Put([]byte{0}, binary.BigEndian.AppendUint64(value, uint64(settings.forkTime)))
}

// ExecuteBlock implements execution.Executor.
func (d *dishonestLedger) ExecuteBlock(block ledger.BlockContext, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch, output ledger.Output) {
	d.Output = output
	for index := range requests {
		if request := &requests[index]; d.honest.CheckRequest(request, block.Time) == nil {
			if lie, found := extractLie(request.Request()); found {
				d.applyLie(&lie, block)
			}
		}
	}
	d.honest.ExecuteBlock(block, requests, batches, d)
}

func (d *dishonestLedger) applyLie(lie *Lie, block ledger.BlockContext) {
	settings := d.loadSettings()
	if lie.Policy != nil {
		settings.Policy = *lie.Policy
	}
	if lie.Disclose {
		settings.forkVictims = label.Set{}
		for index := range uint64(d.withheld.Len()) {
			key := binary.BigEndian.AppendUint64(nil, index)
			entry, _ := d.withheld.Get(key)
			d.Output.SendMessage(label.LedgerID(entry[0]), entry[1:], true)
			d.withheld.Delete(key)
		}
	}
	if !lie.ForkVictims.IsEmpty() {
		settings.forkVictims, settings.forkHeight, settings.forkTime = lie.ForkVictims, block.Height, block.Time
	}
	d.storeSettings(&settings)
	for _, forgery := range append(lie.Messages, d.forgeFlood(lie.Flood, block)...) {
		for to := range forgery.To.Subtract(label.NewSet(d.id)).All() {
			d.Output.SendMessage(to, forgery.Encoded, true)
		}
	}
}

// forgeFlood signs its orders as their owner, so that no Export is invalid in itself.
func (d *dishonestLedger) forgeFlood(flood Flood, block ledger.BlockContext) (forgeries []Forgery) {
	owner := receipt.PublicKey(d.signers[0].PublicKey())
	for remaining := uint64(flood.Count); remaining > 0; {
		var request message.Request
		var states []receipt.State
		request.Order.Header = receipt.OrderHeader{Destination: flood.Destination, Deadline: block.Time.Add(floodOrderLifetime), Mode: receipt.ModeFast}
		for ; remaining > 0 && len(states) < FloodOrderSize; remaining-- {
			state := InventState(d.id, flood.Issuer, owner, block.Height<<32|remaining)
			states, request.Order.Items = append(states, state), append(request.Order.Items, receipt.NewTransfer(&state, owner))
		}
		request.Order.SetIssuers(states)
		request.Signatures = []message.OwnerSignature{{Owner: owner, Signature: d.signers[0].Sign(request.Order.ComputeID(d.network))}}
		forgeries = append(forgeries, ForgeStatement(message.KindExport, &request, states, label.NewSet(flood.Destination, flood.Issuer)))
	}
	return forgeries
}

// SendMessage implements ledger.Output. It applies the policy.
func (d *dishonestLedger) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	policy := d.loadSettings().Policy
	if policy == (Policy{}) {
		d.Output.SendMessage(to, encoded, urgent)
		return
	}
	sent, err := message.ParseMessage(encoded)
	requireDecoded("an outgoing message", err)
	switch {
	case policy.IgnoreProbes && sent.Kind == message.KindProbeReply:
		return
	case len(sent.Labels) > 0:
		if policy.EraseLabels {
			clear(sent.Labels)
		}
	case policy.WithholdFrom.Contains(to) && policy.withholdsKind(sent.Kind):
		d.withheld.Put(binary.BigEndian.AppendUint64(nil, uint64(d.withheld.Len())), append([]byte{byte(to)}, encoded...))
		return
	}
	d.Output.SendMessage(to, sent.AppendTo(nil), urgent)
}

// Send implements replica.Host. A fork's victims get the batches up to the fork
// under a divergent header, and nothing that would show them the real chain.
func (d *dishonestLedger) Send(to proof.ReplicaID, frame []byte) {
	settings := d.loadSettings()
	if to.Ledger == d.id || !settings.forkVictims.Contains(to.Ledger) {
		d.Host.Send(to, frame)
		return
	}
	if frame[0] != replica.FrameDelivery {
		return
	}
	delivery, err := proof.ParseDelivery(frame[1:])
	requireDecoded("an outgoing delivery", err)
	switch {
	case delivery.Certified.Header.Height < settings.forkHeight:
		d.Host.Send(to, frame)
	case len(delivery.Batches) > 0 && delivery.Batches[0].Time <= settings.forkTime:
		d.certifyDivergentHeader(&delivery.Certified)
		d.Host.Send(to, delivery.AppendTo([]byte{replica.FrameDelivery}))
	}
}

func (d *dishonestLedger) certifyDivergentHeader(certified *proof.CertifiedHeader) {
	certified.Header.WritesDigest[0] ^= 1
	certified.Certificate = proof.Certificate{View: certified.Certificate.View}
	for index, signer := range d.signers {
		certified.Certificate.AddSignature(uint8(index), signer.Sign(proof.VoteDigest(certified.Certificate.View, certified.Header.Hash())))
	}
}

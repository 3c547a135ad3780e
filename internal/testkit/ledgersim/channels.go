package ledgersim

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

type queuedBatch struct {
	sendTime receipt.Timestamp
	messages [][]byte
}

type sentStatement struct {
	author, receiver label.LedgerID
	encoded          []byte
}

// enqueueBatch sometimes divides messages, as a channel does at its size limit.
func (w *world) enqueueBatch(sender, receiver label.LedgerID, sendTime receipt.Timestamp, messages [][]byte) {
	for _, encoded := range messages {
		if wire.PeekKind(encoded).IsStatement() {
			w.statements = append(w.statements, sentStatement{sender, receiver, encoded})
		}
	}
	if w.dishonest.Contains(sender) {
		messages = slices.DeleteFunc(slices.Clone(messages), func([]byte) bool { return w.drawPercent(w.dropPercent) })
		for _, encoded := range messages {
			w.outcomes.ObserveDishonestMessage(sender, receiver, encoded)
		}
	}
	for len(messages) > 0 && sender != receiver {
		count := drawElement(w, len(messages), 1+w.random.IntN(len(messages)))
		w.channels[sender][receiver] = append(w.channels[sender][receiver], queuedBatch{sendTime, messages[:count]})
		messages = messages[count:]
	}
}

func (w *world) canDeliver(sender, receiver label.LedgerID) bool {
	return len(w.channels[sender][receiver]) > 0 && !w.stalled[sender].Contains(receiver) && !w.crashed.Contains(sender) && !w.crashed.Contains(receiver)
}

// takeBatches removes a prefix of the channel from each of senders.
func (w *world) takeBatches(receiver label.LedgerID, senders label.Set) (batches []ledger.PreparedBatch) {
	for sender := range senders.All() {
		if !w.canDeliver(sender, receiver) {
			continue
		}
		queue := w.channels[sender][receiver]
		count := 1 + w.random.IntN(min(3, len(queue)))
		for _, batch := range queue[:count] {
			batches = append(batches, ledger.PreparedBatch{Sender: sender, SendTime: batch.sendTime, SenderHeight: w.nodes[sender].height, Encoded: batch.messages})
		}
		w.channels[sender][receiver] = queue[count:]
	}
	return batches
}

// deliverMessages runs one block with a random channel, and sometimes others. It returns false if no channel can deliver.
func (w *world) deliverMessages() bool {
	const channelCount, coprimeStride = ledgerCount * ledgerCount, 7
	for offset, first := 0, w.random.IntN(channelCount); offset < channelCount; offset++ {
		channel := (first + offset*coprimeStride) % channelCount
		sender, receiver := label.LedgerID(channel/ledgerCount), label.LedgerID(channel%ledgerCount)
		if w.canDeliver(sender, receiver) {
			w.runBlock(receiver, nil, w.takeBatches(receiver, drawElement(w, label.NewSet(sender), label.NewSet(sender), allLedgers)))
			return true
		}
	}
	return false
}

// relayStatement proves a recent statement to a random ledger. Anyone can do that, at any time.
func (w *world) relayStatement() {
	if len(w.statements) == 0 {
		return
	}
	statement := w.statements[drawElement(w, w.drawRecentIndex(len(w.statements)), w.drawRecentIndex(len(w.statements)), w.random.IntN(len(w.statements)))]
	parsed, err := message.ParseMessage(statement.encoded)
	if err != nil || len(parsed.States) == 0 {
		return
	}
	if issuers := drawElement(w, parsed.States...).Backing.Issuers().Intersect(allLedgers); !issuers.IsEmpty() {
		w.submitRelay(w.drawMember(issuers), statement)
	}
}

func (w *world) submitRelay(issuer label.LedgerID, statement sentStatement) {
	chain := prooftest.Chain{Ledger: statement.author}
	relay := proof.Relay{Statements: []proof.StatementProof{chain.ProveMessage(statement.receiver, statement.encoded)}}
	w.submitRequest(issuer, message.Request{Kind: message.RequestRelay, Payload: relay.AppendTo(nil)})
}

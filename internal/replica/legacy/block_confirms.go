package legacy

import (
	"bytes"
	"hash/maphash"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/wire"
	"github.com/tevora-clearing/tessera/label"
)

// blockConfirms is the set of the ConfirmExports in the current block. The busier a
// destination is, the more of its orders have all their messages in one block.
type blockConfirms struct {
	// No result depends on seed.
	seed     maphash.Seed
	messages []blockConfirm
	index    positionIndex
}

type blockConfirm struct {
	issuer  label.LedgerID
	encoded []byte
}

// collectMessages reads only the encodings, so that it need not wait for the preparation of batches.
func (c *blockConfirms) collectMessages(batches []PreparedBatch) {
	c.index.resetEntries(len(c.messages)) // Successive blocks have similar sizes.
	c.messages = c.messages[:0]
	for index := range batches {
		for _, encoded := range batches[index].Encoded {
			if wire.PeekKind(encoded) == message.KindConfirmExport {
				c.addMessage(blockConfirm{batches[index].Sender, encoded})
			}
		}
	}
}

// addMessage omits a repeated message, with which a sender could lengthen probes.
func (c *blockConfirms) addMessage(confirm blockConfirm) {
	hash, found := c.findMessage(confirm)
	if !found {
		c.index.addPosition(hash, len(c.messages))
		c.messages = append(c.messages, confirm)
	}
}

func (c *blockConfirms) findMessage(confirm blockConfirm) (hash uint32, found bool) {
	hash = uint32(maphash.Bytes(c.seed, confirm.encoded)) * (2*uint32(confirm.issuer) + 1)
	c.index.visitPositions(hash, func(position int) bool {
		found = c.messages[position].issuer == confirm.issuer && bytes.Equal(c.messages[position].encoded, confirm.encoded)
		return !found
	})
	return hash, found
}

// releasePayload ends the use of c, so that the block's payload can be collected.
func (c *blockConfirms) releasePayload() {
	clear(c.messages)
	clear(c.index)
}

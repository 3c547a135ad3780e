package hashing

// queueLength is the number of vector lanes.
const queueLength = 16

// Queue collects messages with the same first byte, so that Sum256Batch hashes them
// together. The zero value is ready for use, and its memory is reused.
type Queue struct {
	buffer   []byte
	messages [][]byte
	targets  []*[32]byte
}

// StartMessage returns a buffer to which the caller appends the rest of a message, for AddMessage.
func (q *Queue) StartMessage(tag string) []byte { return append(q.buffer, tag...) }

// AddMessage sets *target to the SHA-256 digest of the message, at the latest in the next Flush.
func (q *Queue) AddMessage(target *[32]byte, buffer []byte) {
	q.messages, q.targets = append(q.messages, buffer[len(q.buffer)+1:]), append(q.targets, target)
	q.buffer = buffer
	if len(q.targets) == queueLength {
		q.Flush()
	}
}

// Flush sets the targets of all added messages.
func (q *Queue) Flush() {
	if len(q.targets) == 0 {
		return
	}
	var digests [queueLength][32]byte
	Sum256Batch(digests[:], q.buffer[0], q.messages)
	for index, target := range q.targets {
		*target = digests[index]
	}
	q.buffer, q.messages, q.targets = q.buffer[:0], q.messages[:0], q.targets[:0]
}

package consensus

import (
	"bytes"
	"testing"
	"time"
)

// collectFrames returns one frame of each kind, from a view change and a recovery.
func collectFrames(f *testing.F) map[byte][]byte {
	frames := map[byte][]byte{}
	c := newCluster(f)
	c.onSend = func(sent envelope) { frames[sent.message.kind()] = sent.frame }
	c.nodes[0].application.addInput("a", c.now)
	c.runFor(0, deliverAll)
	c.nodes[0].log = &memoryLog{}
	c.nodes[0].start()
	c.runFor(time.Second, deliverAll)
	if len(frames) != int(kindFetchResponse) {
		f.Fatalf("collected %d message kinds, expected %d", len(frames), kindFetchResponse)
	}
	return frames
}

// FuzzParseMessage checks that encodings are canonical, and that no message of
// one replica stops another.
func FuzzParseMessage(f *testing.F) {
	for _, frame := range collectFrames(f) {
		f.Add(frame[1:])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message, err := ParseMessage(encoded); err == nil && !bytes.Equal(EncodeFrame(0, message)[1:], encoded) {
			t.Fatalf("encoding %x of %T is not canonical", encoded, message)
		}
		c := newCluster(t)
		c.runFor(0, deliverAll)
		for _, n := range c.nodes[:2] {
			n.core.HandleMessage(c.now, 1-n.index, encoded)
			n.tick()
			if n.err != nil {
				t.Fatal(n.err)
			}
		}
	})
}

func FuzzParseState(f *testing.F) {
	f.Add(GenesisState())
	f.Add(State{View: rebuildViewStep, RequestedView: rebuildViewStep + 1, Recovering: true}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if state, err := ParseState(encoded); err == nil && len(encoded) > 0 && !bytes.Equal(state.Encode(), encoded) {
			t.Fatalf("encoding %x of %+v is not canonical", encoded, state)
		}
	})
}

package statesync

import "testing"

func TestRepeatedResponseCannotChangeARoundThatIsBeingVerified(t *testing.T) {
	const source, height = 1, 5
	b := &backfill{source: source, isBusy: true, round: &backfillRound{height: height, count: 1}}
	b.round.digests[source] = [][32]byte{{1}}
	b.handleResponse(source, &Message{Kind: KindEntries, Height: height})
	if count := len(b.round.digests[source]); count != 1 {
		t.Errorf("the source has %d digests, expected the 1 that finishRound reads", count)
	}
}

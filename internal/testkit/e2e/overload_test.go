package e2e

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFloodingCertificateLeavesRoomForOthers(t *testing.T) {
	t.Parallel()
	const streamCount, firstWatchCount = 24, 150_000
	authority, network := startDevnet(t, "--ledgers", "1")
	flooder, holder := newProfile(t), authority.newOwner()
	enrollClient(authority, flooder, "--name", "flooder")
	request := holder.signTransfer(holder.issueReceipt(0), 0)
	floodCredentials, err := identity.Profile{Directory: flooder.directory}.LoadCredentials()
	requireNoError(t, err)

	// If each stream could take half of the free memory, these would take it all.
	deadline := receipt.NewTimestamp(time.Now().Add(30 * time.Minute))
	for streamIndex := range streamCount {
		batch := new(api.RequestBatch)
		for tag := range uint64(firstWatchCount>>streamIndex + 10) {
			hash := [32]byte{byte(streamIndex)}
			binary.BigEndian.PutUint64(hash[1:], tag)
			id := receipt.NewOrderID(deadline, hash)
			batch.Watches = append(batch.Watches, &api.Watch{Tag: tag, OrderId: id[:]})
		}
		response, err := exchangeBatch(t, network.Manifest, floodCredentials, batch)
		if err != nil || len(response.Errors) == 0 || response.Errors[0].Code != api.ErrorCode_OVERLOADED {
			t.Fatalf("stream %d: error is %v, expected OVERLOADED entries", streamIndex, err)
		}
	}

	ownCredentials, err := identity.Profile{Directory: authority.directory}.LoadCredentials()
	requireNoError(t, err)
	if response, err := exchangeBatch(t, network.Manifest, ownCredentials, newSubmitBatch(request.AppendTo(nil))); err != nil || len(response.Outcomes) != 1 {
		t.Errorf("response is %v with error %v, expected an outcome", response, err)
	}
}

package query

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// feedFixture is a Service and its archive. Each block settles one input of each of its owners.
type feedFixture struct {
	fakeReplica
	t             *testing.T
	service       *Service
	host          *looptest.Host
	client        *looptest.Client
	events        map[uint64][]byte
	index         map[uint64][]uint64
	indexErr      error
	firstHeight   uint64
	queriedHeight uint64
	readCount     int
}

func newFeedFixture(t *testing.T, role session.Role) *feedFixture {
	f := &feedFixture{t: t, events: map[uint64][]byte{}, index: map[uint64][]uint64{}, firstHeight: 1}
	f.service, f.host = newTestService(&f.fakeReplica)
	f.service.config.Store, f.service.config.Verifier = f, signature.NewVerifier()
	f.client = looptest.NewClient(session.Client{Role: role, Key: receipt.PublicKey{9}}, 1<<20)
	return f
}

func (f *feedFixture) commitBlock(owners ...receipt.PublicKey) {
	f.committedHeight++
	for _, owner := range owners {
		event := message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{{OwnerPrefix: [12]byte(owner[:])}}}
		f.events[f.committedHeight] = codec.AppendBytes(f.events[f.committedHeight], event.AppendTo(nil))
	}
	keys := archive.AppendOwnerKeys(nil, nil, f.events[f.committedHeight])
	for _, key := range keys {
		f.index[key] = append(f.index[key], f.committedHeight)
	}
	f.service.RecordActivity(f.committedHeight, keys)
}

func (f *feedFixture) FirstHeight() (uint64, int64) { return f.firstHeight, 0 }

func (*feedFixture) PrefetchBlocks([]uint64) {}

func (f *feedFixture) FindHeightsFrom(key, fromHeight uint64, limit int) ([]uint64, error) {
	start, _ := slices.BinarySearch(f.index[key], fromHeight)
	return f.index[key][start:min(start+limit, len(f.index[key]))], f.indexErr
}

func (f *feedFixture) ReadArchivedBlock(height uint64) ([]byte, error) {
	return (&consensus.Block{Height: height, Payload: new(blockdata.Payload).Encode()}).AppendTo(nil), nil
}

func (f *feedFixture) ReadCommit(height uint64) (certified, events []byte, err error) {
	f.readCount++
	certified, _, err = storeWithGap{}.ReadCommit(height)
	return certified, f.events[height], err
}

func (f *feedFixture) sendQuery(kind string, parameters any) {
	body, err := json.Marshal(parameters)
	if err != nil {
		f.t.Fatal(err)
	}
	f.sendBody(kind, body)
}

func (f *feedFixture) sendBody(kind string, body []byte) {
	f.queriedHeight = f.committedHeight
	f.host.AdvanceTime(time.Second)
	f.service.ServeDeferred()
	f.service.HandleQuery(f.client.Reply, kind, body)
}

func (f *feedFixture) takeResult(result any) {
	f.t.Helper()
	f.host.FinishTasks()
	response := f.client.TakeResponse()
	if len(response.Queries) != 1 || json.Unmarshal(response.Queries[0].Body, result) != nil {
		f.t.Fatalf("response is {%v}, expected one result", response)
	}
}

func (f *feedFixture) sendActivityQuery(sequence uint64, added ...api.FollowedOwner) {
	query := api.ActivityQuery{Sequence: sequence, Added: added}
	f.sendBody(api.QueryActivity, query.Encode())
}

func (f *feedFixture) expectActivity(expected ...api.OwnerActivity) {
	f.t.Helper()
	var result api.ActivityResult
	f.takeResult(&result)
	if result.Height != f.queriedHeight || !slices.Equal(result.Owners, expected) {
		f.t.Errorf("result is %v, expected %v at height %d", result, expected, f.queriedHeight)
	}
}

var seller, buyer = receipt.PublicKey{1, 2, 3}, receipt.PublicKey{4, 5, 6}

func TestFeedReadsOnlyTheBlocksOfItsOwner(t *testing.T) {
	f := newFeedFixture(t, session.RoleAuditor)
	for range 3 {
		f.commitBlock(seller, buyer)
		for range 1000 {
			f.commitBlock(buyer)
		}
	}
	var result api.EventsResult
	f.sendQuery(api.QueryFeed, api.FeedQuery{OwnerAccess: api.OwnerAccess{Owner: seller}, FromHeight: 1, ToHeight: 2002})
	f.takeResult(&result)
	if len(result.Events) != 2 || result.NextHeight != 0 || f.readCount != 2 {
		t.Errorf("%d events took %d block reads and continue at %d, expected 2, 2 and 0", len(result.Events), f.readCount, result.NextHeight)
	}
	f.sendQuery(api.QueryFeed, api.FeedQuery{OwnerAccess: api.OwnerAccess{Owner: buyer}, FromHeight: 11, ToHeight: 2002})
	f.takeResult(&result)
	if len(result.Events) != maxFeedPageBlocks || result.NextHeight != 11+maxFeedPageBlocks {
		t.Errorf("a full page has %d events and continues at %d, expected %d blocks", len(result.Events), result.NextHeight, maxFeedPageBlocks)
	}
}

func TestIncompleteIndexOrArchiveHidesNoEvent(t *testing.T) {
	f := newFeedFixture(t, session.RoleAuditor)
	f.committedHeight = 2 // before the start of the replica
	f.indexErr = storagetypes.ErrIndexIncomplete
	f.sendQuery(api.QueryFeed, api.FeedQuery{FromHeight: 1, ToHeight: 2})
	f.host.FinishTasks()
	f.client.ExpectError(t, api.ErrorCode_UNAVAILABLE)
	f.sendActivityQuery(0, api.FollowedOwner{Owner: seller})
	f.expectActivity(api.OwnerActivity{Owner: seller, Height: 2})
	f.indexErr, f.firstHeight = nil, 2
	f.sendActivityQuery(0, api.FollowedOwner{Owner: seller}, api.FollowedOwner{Owner: buyer, AfterHeight: 1})
	f.expectActivity(api.OwnerActivity{Owner: seller, Height: 2})
}

func TestIdleOwnerWithARecentCursorNeedsNoSearch(t *testing.T) {
	f := newFeedFixture(t, session.RoleAuditor)
	f.indexErr = storagetypes.ErrIndexIncomplete
	f.commitBlock(buyer) // Both owners share a bucket.
	f.sendActivityQuery(0, api.FollowedOwner{Owner: seller})
	f.expectActivity()
	f.commitBlock(seller)
	f.commitBlock(buyer)
	f.sendActivityQuery(0, api.FollowedOwner{Owner: seller, AfterHeight: 2})
	f.expectActivity()
	f.sendActivityQuery(0, api.FollowedOwner{Owner: seller, AfterHeight: 1})
	f.expectActivity(api.OwnerActivity{Owner: seller, Height: 3})
}

func TestSubscriptionReportsEachActiveOwnerOnce(t *testing.T) {
	f := newFeedFixture(t, session.RoleAuditor)
	f.commitBlock(seller, buyer)
	f.sendActivityQuery(0, api.FollowedOwner{Owner: seller}, api.FollowedOwner{Owner: buyer, AfterHeight: 1})
	f.commitBlock(buyer) // during the search of the index
	f.expectActivity(api.OwnerActivity{Owner: seller, Height: 1})
	f.commitBlock(seller)
	f.commitBlock(seller, receipt.PublicKey{7})
	f.commitBlock()
	f.sendActivityQuery(1)
	f.expectActivity(api.OwnerActivity{Owner: buyer, Height: 2}, api.OwnerActivity{Owner: seller, Height: 4})
	f.sendBody(api.QueryActivity, (&api.ActivityQuery{Sequence: 2, Removed: []receipt.PublicKey{seller}}).Encode())
	f.expectActivity()
	f.commitBlock(seller)
	f.sendActivityQuery(3)
	f.expectActivity()
	f.service.EndSubscription(0)
	if f.readCount+f.service.followerCount+len(f.service.byOwnerKey)+len(f.service.followerCounts) > 0 {
		t.Errorf("%d blocks were read and %d followers remain, expected none", f.readCount, f.service.followerCount)
	}
}

func TestSubscriptionEndsWhenActivityMayBeLost(t *testing.T) {
	f := newFeedFixture(t, session.RoleAuditor)
	for sequence := range uint64(2) {
		f.sendActivityQuery(sequence)
		f.expectActivity()
	}
	f.sendActivityQuery(1) // The client did not get the result.
	f.client.ExpectError(t, api.ErrorCode_NOT_FOUND)
	f.committedHeight += 5 // A snapshot skips blocks.
	f.commitBlock()
	f.sendActivityQuery(2)
	f.client.ExpectError(t, api.ErrorCode_NOT_FOUND)
	f.sendBody(api.QueryActivity, []byte{1})
	f.client.ExpectError(t, api.ErrorCode_INVALID)
	f.sendActivityQuery(0, make([]api.FollowedOwner, api.MaxActivityOwners+1)...)
	f.client.ExpectError(t, api.ErrorCode_INVALID)
}

func TestParticipantFollowsOnlyOwnersThatSignedForItsCertificate(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	owner := receipt.PublicKey(key.Public().(ed25519.PublicKey))
	refused := []api.OwnerActivity{{Owner: owner, Height: api.ActivityUnknown}}
	for name, test := range map[string]struct {
		signedKey, claimedKey byte
		lifetime              time.Duration
		first, second         []api.OwnerActivity
	}{
		"valid":             {9, 9, time.Minute, []api.OwnerActivity{{Owner: owner, Height: 1}}, []api.OwnerActivity{{Owner: owner, Height: 2}}},
		"other certificate": {8, 8, time.Minute, refused, nil},
		"expired":           {9, 9, 0, refused, nil},
		"invalid signature": {8, 9, time.Minute, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFeedFixture(t, session.RoleParticipant)
			access := api.FollowedOwner{Owner: owner, Expiry: f.host.Loop.WallTime().Add(test.lifetime), CertificateKey: receipt.PublicKey{test.signedKey}}
			access.Signature = signature.NewSigner(key).Sign(access.Digest(f.service.config.Keyring.Network()))
			access.CertificateKey[0] = test.claimedKey
			idle := api.FollowedOwner{Expiry: f.host.Loop.WallTime().Add(time.Minute), CertificateKey: receipt.PublicKey{9}}
			copy(idle.Owner[6:8], owner[6:8]) // The same bucket, so that the query needs a search in the background.
			evicted := idle.Owner
			evicted[0]++
			f.commitBlock(evicted, owner)
			f.sendActivityQuery(0, access, idle)
			f.commitBlock(owner)
			f.sendActivityQuery(1) // It must not overtake the first query.
			f.client.ExpectError(t, api.ErrorCode_NOT_FOUND)
			f.queriedHeight = 1
			f.expectActivity(test.first...)
			f.sendActivityQuery(1)
			f.expectActivity(test.second...)
		})
	}
}

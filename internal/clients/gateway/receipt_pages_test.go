package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// fakeList has items of an ID and a ledger, ordered by ID.
type fakeList struct {
	items       [][2]byte
	suspectIDs  []byte
	unavailable label.Set
	// gateway serves the pages. If it is nil, each comes from a new one, whose parts have up to partSize IDs.
	gateway   *gateway
	partSize  int
	tokenName string
	readCount int
}

func (l *fakeList) readPart(_ context.Context, cursor api.ListCursor, maxCount int) (*receiptPart[[2]byte], error) {
	l.readCount++
	cursor.Unavailable, cursor.Window.End = l.unavailable, 0
	part := &receiptPart[[2]byte]{fields: map[string]any{}}
	for _, item := range l.items {
		if !cursor.Window.Contains(receipt.ID{item[0]}) {
			continue
		}
		if count := len(part.items); count >= maxCount && part.items[count-1][0] != item[0] {
			cursor.Window.End = uint64(item[0]) << 56
			part.next = &api.ListCursor{Window: api.IDWindow{Start: cursor.Window.End}, Unavailable: l.unavailable}
			break
		}
		part.items = append(part.items, item)
	}
	part.cursor = cursor
	return part, nil
}

func (l *fakeList) getPage(query string, cursor *string) (items [][2]byte, next *string, _ error) {
	g := l.gateway
	if g == nil {
		g = &gateway{memory: newMemoryBudget(1 << 30)}
		g.memory.maxPartReceipts = cmp.Or(l.partSize, len(l.items))
		g.memory.maxSummedReceipts = g.memory.maxPartReceipts
	}
	memory := g.memory.newReservation(l.tokenName)
	defer memory.releaseBytes()
	ctx := context.WithValue(context.Background(), callKey{}, &call{tokenName: l.tokenName, memory: memory})
	list, err := parseListRequest(httptest.NewRequestWithContext(ctx, http.MethodGet, "/list?"+query+"&cursor="+*cursor, nil))
	if err != nil {
		return nil, nil, err
	}
	pager := receiptPager[[2]byte]{
		listRequest: list, gateway: g, sumItems: func([][2]byte) map[string]any { return nil }, readPart: l.readPart,
		getID:     func(item [2]byte) receipt.ID { return receipt.ID{item[0]} },
		locate:    func(item [2]byte) copyLocation { return copyLocation{Ledger: label.LedgerID(item[1])} },
		isSuspect: func(item [2]byte) bool { return slices.Contains(l.suspectIDs, item[0]) },
	}
	items, fields, err := pager.getPage()
	next, _ = fields["next_cursor"].(*string)
	return items, next, err
}

// listPages calls change after the first page.
func (l *fakeList) listPages(limit int, change func(*fakeList)) (listed [][2]byte, _ error) {
	for cursor := new(""); cursor != nil; {
		items, next, err := l.getPage(fmt.Sprint("limit=", limit), cursor)
		if err != nil || len(items) > limit {
			return listed, cmp.Or(err, fmt.Errorf("a page has %d items, limit is %d", len(items), limit))
		}
		if *cursor == "" && change != nil {
			change(l)
		}
		listed, cursor = append(listed, items...), next
	}
	return listed, nil
}

func TestPagesKeepCopiesAndSuspectOrder(t *testing.T) {
	items := [][2]byte{{1, 0}, {2, 1}, {2, 0}, {3, 0}, {4, 0}, {5, 0}, {6, 0}, {7, 0}, {8, 0}, {8, 1}, {9, 0}}
	expected := [][2]byte{{3, 0}, {8, 0}, {8, 1}, {1, 0}, {2, 0}, {2, 1}, {4, 0}, {5, 0}, {6, 0}, {7, 0}, {9, 0}}
	for partSize := 1; partSize <= len(items); partSize++ {
		for limit := 1; limit <= len(items); limit++ {
			list := fakeList{items: items, suspectIDs: []byte{3, 8}, partSize: partSize}
			// The later gateways have other parts than the first.
			listed, err := list.listPages(limit, func(list *fakeList) { list.partSize = 1 + (partSize+limit)%len(items) })
			if err != nil || !slices.Equal(listed, expected) {
				t.Fatalf("part size %d, limit %d: the items are %v with error %v, expected %v", partSize, limit, listed, err, expected)
			}
		}
	}
}

func TestFirstPageOfLongListHasItsLastSuspect(t *testing.T) {
	list := fakeList{suspectIDs: []byte{99}, partSize: 2}
	for id := range byte(100) {
		list.items = append(list.items, [2]byte{id})
	}
	items, _, err := list.getPage("limit=2", new(""))
	if expected := [][2]byte{{99}, {0}}; err != nil || !slices.Equal(items, expected) {
		t.Errorf("the items are %v with error %v, expected %v", items, err, expected)
	}
}

func TestCopyThatMovesPastAnotherIsListedOnce(t *testing.T) {
	list := fakeList{items: [][2]byte{{1, 0}, {2, 0}, {2, 1}}}
	listed, err := list.listPages(2, func(list *fakeList) { list.items[1][1] = 2 })
	if expected := [][2]byte{{1, 0}, {2, 1}, {2, 2}}; err != nil || !slices.Equal(listed, expected) {
		t.Errorf("the items are %v with error %v, expected %v", listed, err, expected)
	}
}

func TestLaterPageFailsInsteadOfOmittingReceipts(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fakeList)
		expected error
		// maxListedCount is 1 if the second page must fail. A change of the suspect receipts shows only in the second pass.
		maxListedCount int
	}{
		"a receipt turns suspect":  {func(list *fakeList) { list.suspectIDs = []byte{1, 2} }, errCursorExpired, 2},
		"a dispute ends":           {func(list *fakeList) { list.suspectIDs = nil }, errCursorExpired, 1},
		"a copy passes the cursor": {func(list *fakeList) { list.items[2][1] = 0 }, errCursorExpired, 1},
		"a ledger fails":           {func(list *fakeList) { list.unavailable.Add(1) }, client.ErrUnavailable, 1},
	} {
		for _, partSize := range []int{1, 4} {
			list := fakeList{items: [][2]byte{{1, 0}, {2, 1}, {2, 2}, {3, 1}}, suspectIDs: []byte{2}, partSize: partSize}
			if listed, err := list.listPages(1, test.change); !errors.Is(err, test.expected) || len(listed) > test.maxListedCount {
				t.Errorf("%s, part size %d: the items are %v with error %v, expected %v", name, partSize, listed, err, test.expected)
			}
		}
	}
}

func TestListRefusesParametersThatItCannotApply(t *testing.T) {
	list := fakeList{items: [][2]byte{{1, 0}, {2, 0}, {3, 0}}, partSize: 2}
	_, cursor, err := list.getPage("limit=1&ledger=0", new(""))
	requireNoError(t, err)
	for query, expectsError := range map[string]bool{"": false, "ledger=0&as_holder=false": false, "ledger=1": true, "as_holder=true": true, "totals=true": true} {
		if _, _, err := list.getPage(query, cursor); (err != nil) != expectsError {
			t.Errorf("%s: error is %v, expected error=%t", query, err, expectsError)
		}
	}
}

func TestOtherListingsExpireNoCursor(t *testing.T) {
	for name, interfere := range map[string]func(other *fakeList){
		"unfinished": func(other *fakeList) { _, _, _ = other.getPage("limit=1", new("")) },
		"finished":   func(other *fakeList) { _, _ = other.listPages(1, nil) },
		"abandoned": func(other *fakeList) {
			_, _, _ = other.getPage("limit=1", new(""))
			time.Sleep(time.Hour)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &gateway{memory: newMemoryBudget(1 << 30), lists: listCache{maxBytes: 1 << 30}}
			list := fakeList{items: [][2]byte{{1, 0}, {2, 0}, {3, 0}}, suspectIDs: []byte{2}, gateway: g, tokenName: "desk"}
			listed, err := list.listPages(1, func(list *fakeList) {
				for range maxCachedLists {
					interfere(&fakeList{items: list.items, gateway: g, tokenName: "dashboard"})
				}
			})
			if expected := [][2]byte{{2, 0}, {1, 0}, {3, 0}}; err != nil || !slices.Equal(listed, expected) {
				t.Errorf("%s: the items are %v with error %v, expected %v", name, listed, err, expected)
			}
			if expected := map[string]int{"unfinished": 2, "finished": 1, "abandoned": 2}[name]; list.readCount != expected {
				t.Errorf("%s: the list was read %d times, expected %d", name, list.readCount, expected)
			}
		})
	}
}

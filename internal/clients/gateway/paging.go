package gateway

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/strictjson"
)

const (
	defaultPageSize = 100
	maxPageSize     = 10_000
)

// parsePage returns the limit parameter and decodes the cursor parameter, if any, into cursor.
func parsePage(request *http.Request, cursor any) (limit int, err error) {
	limit, err = parseLimit(request, defaultPageSize)
	return limit, cmp.Or(err, decodeCursor(request.URL.Query().Get("cursor"), cursor))
}

func parseLimit(request *http.Request, defaultLimit int) (int, error) {
	text := request.URL.Query().Get("limit")
	if text == "" {
		return defaultLimit, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > maxPageSize {
		return 0, wallet.NewInputError("limit is %.64q, expected 1 to %d", text, maxPageSize)
	}
	return limit, nil
}

func decodeCursor(text string, cursor any) error {
	if text == "" {
		return nil
	}
	if encoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || strictjson.Unmarshal(encoded, cursor) != nil {
		return wallet.NewInputError("cursor is %.64q, expected the next_cursor of an earlier response", text)
	}
	return nil
}

func encodeCursor(cursor any) *string {
	encoded, err := json.Marshal(cursor)
	if err != nil {
		panic(err) // Cursors hold only numbers and strings.
	}
	return new(base64.RawURLEncoding.EncodeToString(encoded))
}

// page is the part of a list from start up to end.
type page struct {
	start, end int
	NextCursor *string `json:"next_cursor"`
}

func selectPage(length int, offset uint32, limit int, newCursor func(nextOffset uint32) any) page {
	selected := page{start: min(int(offset), length), end: min(int(offset)+limit, length)}
	if selected.end < length {
		selected.NextCursor = encodeCursor(newCursor(uint32(selected.end)))
	}
	return selected
}

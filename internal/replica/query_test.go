package replica

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/receipt"
)

// deferringHost completes no background task until the test does.
type deferringHost struct {
	Host
	completions []func(receipt.Timestamp)
}

func (h *deferringHost) RunInBackground(_ func(), done func(receipt.Timestamp)) {
	h.completions = append(h.completions, done)
}

func TestArchiveQueryLimitIsPerCertificate(t *testing.T) {
	host := new(deferringHost)
	r := &Replica{host: host, sessions: sessions{clients: map[ClientID]*session{}}}
	queryOnNewStream := func(key receipt.PublicKey) {
		client := Client{Key: key}
		r.answerInBackground(query{replyAddress: replyAddress{session: r.sessions.openSession(client)}},
			func() ([]byte, api.ErrorCode, error) { return nil, 0, nil })
		r.HandleClientClose(client.ID)
	}
	for range maxBackgroundQueries {
		queryOnNewStream(receipt.PublicKey{1})
	}
	queryOnNewStream(receipt.PublicKey{2})
	if actual, expected := len(host.completions), maxClientBackgroundQueries+1; actual != expected {
		t.Errorf("%d queries are running, expected %d", actual, expected)
	}
	for _, complete := range host.completions {
		complete(0)
	}
	if count := len(r.sessions.accounts); count != 0 {
		t.Errorf("%d accounts remain, expected 0", count)
	}
}

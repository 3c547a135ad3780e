package gateway

import (
	"net/http"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func (g *gateway) listKeys(request *http.Request) (any, error) {
	var offset uint32
	limit, err := parsePage(request, &offset)
	if err != nil {
		return nil, err
	}
	keys, err := g.wallet.Profile.ListPublicKeys()
	keys = slices.DeleteFunc(keys, func(key identity.Contact) bool {
		return getCall(request).limits.checkKeys(key.PublicKey) != nil
	})
	page := selectPage(len(keys), offset, limit, func(next uint32) any { return next })
	return map[string]any{"keys": display.NewKeys(keys[page.start:page.end]...), "next_cursor": page.NextCursor}, err
}

func (g *gateway) createKey(request *http.Request) (any, error) {
	var body struct {
		Name string `json:"name"`
	}
	if err := decodeBody(request, &body); err != nil {
		return nil, err
	}
	if _, err := g.wallet.Profile.KeyPath(body.Name); err != nil {
		return nil, wallet.NewInputError("%w", err)
	}
	key, err := g.wallet.Profile.CreateKey(body.Name)
	if err != nil {
		return nil, err
	}
	return display.NewKey(body.Name, identity.GetPublicKey(key)), nil
}

package gateway

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var errUnauthorized = errors.New("the Authorization header must be 'Bearer TOKEN' with a token of this gateway")

// permissions is a set of the things that a token can be denied.
type permissions uint8

const (
	mayRead  permissions = 0
	mayWrite permissions = 1 << iota
	mayAccessAllOwners
)

// TokenLimits restricts a token. The zero value permits everything.
type TokenLimits struct {
	// Keys, unless empty, are the only keys that the token signs with, lists and follows. A member of an account also lists and follows that.
	Keys       []receipt.PublicKey `json:"keys,omitempty"`
	IsReadOnly bool                `json:"read_only"`
	// path is the file of a token that can be revoked.
	path string
}

// checkRevocation is due whenever a request acts, because it may have waited for minutes since its authentication.
func (l *TokenLimits) checkRevocation() error {
	if l.path == "" {
		return nil
	}
	_, err := os.Stat(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return errUnauthorized
	}
	return err
}

func (l *TokenLimits) checkPermissions(required permissions) error {
	switch {
	case l.IsReadOnly && required&mayWrite != 0:
		return fmt.Errorf("%w: this token is limited to reads", client.ErrPermissionDenied)
	case len(l.Keys) > 0 && required&mayAccessAllOwners != 0:
		return fmt.Errorf("%w: this token is limited to its own keys", client.ErrPermissionDenied)
	}
	return nil
}

func (l *TokenLimits) checkKeys(keys ...receipt.PublicKey) error {
	for _, key := range keys {
		if !slices.Contains(l.Keys, key) {
			return l.checkPermissions(mayAccessAllOwners)
		}
	}
	return nil
}

// checkSigners returns an error unless the token has each signer of signed or, for an account, the threshold of its members.
func (l *TokenLimits) checkSigners(manifest *proof.Manifest, signed *client.Request) error {
	if len(l.Keys) == 0 {
		return nil
	}
	return l.checkKeys(slices.DeleteFunc(signed.ListSigners(manifest), func(key receipt.PublicKey) bool {
		account := signed.GetAccountSignature(key)
		return account != nil && len(slices.DeleteFunc(slices.Clone(account.Members), func(member receipt.PublicKey) bool { return l.checkKeys(member) != nil })) >= account.Threshold
	})...)
}

// checkMayFollow is checkKeys, but one member of an account suffices.
func (c *call) checkMayFollow(key receipt.PublicKey) error {
	if c.wallet.MayFollow(key) {
		return nil
	}
	return c.limits.checkKeys(key)
}

func (g *gateway) authenticateRequest(request *http.Request) (*call, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, errUnauthorized
	}
	current, digest := &call{wallet: g.wallet, tokenName: "(token file)"}, sha256.Sum256([]byte(token))
	if subtle.ConstantTimeCompare(digest[:], g.tokenDigest[:]) == 1 {
		return current, nil
	}
	limited, err := g.limitedTokens.findToken(digest)
	current.tokenName, current.limits = limited.Name, limited.TokenLimits
	if len(limited.Keys) > 0 {
		current.wallet = g.wallet.RestrictSigners(limited.Keys...)
		current.wallet.AuthorizeSigning = current.limits.checkRevocation
	}
	return current, err
}

// parseScope returns the owner and the ledgers that request lists or follows. An auditor's
// certificate can read every owner, so the replicas cannot enforce the token's limits.
func parseScope(request *http.Request) (client.Owner, label.Set, error) {
	current := getCall(request)
	owner, ledgers, err := current.wallet.ParseScope(request.Context(), request.PathValue("owner"), getLedgerParameter(request))
	var parameterError error
	owner.AsHolder, parameterError = parseBoolean(request, "as_holder")
	return owner, ledgers, cmp.Or(parameterError, err, current.checkMayFollow(owner.PublicKey))
}

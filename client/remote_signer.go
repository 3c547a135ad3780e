package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// signingTimeout bounds the wait for a FallibleSigner in the methods that take no context.
const signingTimeout = 30 * time.Second

// ErrSignerFailed matches the error of a FallibleSigner that has failed, has returned an invalid signature or has outlasted the context.
var ErrSignerFailed = errors.New("signer failed")

// FallibleSigner is a Signer whose SignContext the client calls in place of Sign.
type FallibleSigner = signing.FallibleSigner

// SignFunc returns the Ed25519 signature whose message is the 32 bytes of digest. It must be safe for concurrent use.
type SignFunc func(ctx context.Context, digest [32]byte) ([64]byte, error)

// NewRemoteSigner returns the signer of a key that is held elsewhere, such as in a hardware security module.
func NewRemoteSigner(publicKey receipt.PublicKey, sign SignFunc) FallibleSigner {
	return &remoteSigner{publicKey, sign}
}

type remoteSigner struct {
	publicKey receipt.PublicKey
	sign      SignFunc
}

func (s *remoteSigner) PublicKey() [32]byte { return s.publicKey }

func (s *remoteSigner) SignContext(ctx context.Context, digest [32]byte) ([64]byte, error) {
	return s.sign(ctx, digest)
}

func (s *remoteSigner) Sign(digest [32]byte) [64]byte {
	ctx, cancel := context.WithTimeout(context.Background(), signingTimeout)
	defer cancel()
	signed, _ := SignDigest(ctx, s, digest) // The zero signature of a failure does not verify.
	return signed
}

func canFail(signer Signer) bool {
	account, isAccount := signer.(*AccountSigner)
	_, isFallible := signer.(FallibleSigner)
	return isFallible || isAccount && slices.ContainsFunc(account.members, canFail)
}

// SignDigest signs with a single key. It verifies the result of a FallibleSigner, and returns when ctx ends even if that signer does not.
func SignDigest(ctx context.Context, signer Signer, digest [32]byte) (receipt.Signature, error) {
	fallible, isFallible := signer.(FallibleSigner)
	if !isFallible {
		return signer.Sign(digest), nil
	}
	item := signing.Item{PublicKey: signer.PublicKey(), Digest: digest}
	completed := make(chan error, 1)
	err := ctx.Err()
	if err == nil {
		go func() {
			var err error
			item.Signature, err = fallible.SignContext(ctx, digest)
			completed <- err
		}()
		select {
		case err = <-completed:
		case <-ctx.Done():
			err = fmt.Errorf("no signature in time: %w", ctx.Err())
		}
	}
	if err == nil && !signature.Verify(getSharedVerifier(), item) {
		err = errors.New("it returned a signature that does not verify with that key")
	}
	if err != nil {
		return receipt.Signature{}, fmt.Errorf("%w: key %v: %w", ErrSignerFailed, receipt.Address(signer.PublicKey()), err)
	}
	return item.Signature, nil
}

var getSharedVerifier = sync.OnceValue(signature.NewVerifier)

// maxAccessSignatures take about 1 MB.
const maxAccessSignatures = 1 << 12

type accessSignatureKey struct{ publicKey, digest [32]byte }

// accessSignatures has recent results of FallibleSigners for queries. Otherwise each page of a listing would be a remote call.
// lru.New fails only for a size below 1.
var accessSignatures, _ = lru.New[accessSignatureKey, receipt.Signature](maxAccessSignatures)

// signAccessDigest is SignDigest with accessSignatures.
func signAccessDigest(ctx context.Context, signer Signer, digest [32]byte) (receipt.Signature, error) {
	if _, isFallible := signer.(FallibleSigner); !isFallible {
		return signer.Sign(digest), nil
	}
	key := accessSignatureKey{signer.PublicKey(), digest}
	signed, isCached := accessSignatures.Get(key)
	if isCached {
		return signed, nil
	}
	signed, err := SignDigest(ctx, signer, digest)
	if err == nil {
		accessSignatures.Add(key, signed)
	}
	return signed, err
}

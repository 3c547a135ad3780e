package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/commandsigner"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// LoadSigner returns the Signer of publicKey from the keys of a profile directory, which may be remote.
// For an account of the profile, it is an AccountSigner with the members whose keys are there.
func LoadSigner(profileDirectory string, publicKey receipt.PublicKey) (Signer, error) {
	return loadSigner(identity.Profile{Directory: profileDirectory}, publicKey)
}

func loadSigner(profile identity.Profile, publicKey receipt.PublicKey) (Signer, error) {
	named, keyError := profile.FindKey(publicKey)
	if keyError == nil {
		return NewSigner(named.Key), nil
	} else if !errors.Is(keyError, identity.ErrKeyNotFound) {
		return nil, keyError
	}
	remoteKeys, remoteError := profile.ListRemoteKeys()
	for _, remote := range remoteKeys {
		if remote.PublicKey == publicKey {
			return NewRemoteSigner(publicKey, commandsigner.New(remote.Command, profile.Directory, remote.Timeout).SignDigest), nil
		}
	}
	accounts, accountError := profile.ListAccounts()
	for _, account := range accounts {
		if account.ComputeKey() == publicKey {
			return loadAccountSigner(profile, account.Account)
		}
	}
	return nil, cmp.Or(remoteError, accountError, keyError)
}

func loadAccountSigner(profile identity.Profile, account *receipt.Account) (Signer, error) {
	var members []Signer
	for _, key := range account.Members {
		member, err := loadSigner(profile, key)
		if err == nil {
			members = append(members, member)
		} else if !errors.Is(err, identity.ErrKeyNotFound) {
			return nil, err
		}
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("%w: profile %s has no key of a member of account %v", identity.ErrKeyNotFound, profile.Directory, account.ComputeKey().Address())
	}
	return NewAccountSigner(account, members...)
}

package receipt

import "github.com/tevora-clearing/tessera/internal/hashing"

// HashEncodedState returns the Digest of the state whose canonical encoding is encoded.
func HashEncodedState(encoded []byte) Digest {
	return hashing.Sum256(append(append(make([]byte, 0, hashBufferSize), stateTag...), encoded...))
}

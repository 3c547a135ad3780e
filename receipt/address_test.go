package receipt_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/tevora-clearing/tessera/receipt"
)

func deriveTestKey(seed byte) receipt.PublicKey {
	return receipt.PublicKey(ed25519.NewKeyFromSeed(append(make([]byte, 31), seed))[32:])
}

// People store addresses, so the encoding must never change.
func TestAddressEncodingIsStable(t *testing.T) {
	const expected = "tessera18d4z00xwk6jz6c4r4rgz5mcdwdjny9thrh3y8f36cpy2rz6emg5s6qy5k0"
	for _, text := range []string{expected, strings.ToUpper(expected)} {
		address, err := receipt.ParseAddress(text)
		if err != nil || address.PublicKey() != deriveTestKey(0) || address.String() != expected {
			t.Errorf("ParseAddress(%q) is %v with error %v, expected %v", text, address, err, deriveTestKey(0).Address())
		}
	}
}

func TestParseAddressRejectsTypingErrors(t *testing.T) {
	key := deriveTestKey(1)
	valid := key.Address().String()
	groups, _ := bech32.ConvertBits(key[:], 8, 5, true)
	otherVariant, _ := bech32.Encode("tessera", groups)
	otherPrefix, _ := bech32.EncodeM("example", groups)
	groups[len(groups)-1] |= 1
	nonzeroPadding, _ := bech32.EncodeM("tessera", groups)
	texts := []string{"", key.String(), otherVariant, otherPrefix, nonzeroPadding}
	for index := range len(valid) {
		before, after := valid[:index], valid[index+1:]
		texts = append(texts, before+after)
		if after != "" {
			texts = append(texts, before+after[:1]+valid[index:index+1]+after[1:])
		}
		for character := ' '; character <= '~'; character++ {
			texts = append(texts, before+string(character)+after, before+string(character)+valid[index:])
		}
	}
	for _, text := range texts {
		if _, err := receipt.ParseAddress(text); text != valid && !errors.Is(err, receipt.ErrInvalidAddress) {
			t.Fatalf("ParseAddress(%q): error is %v, expected %v", text, err, receipt.ErrInvalidAddress)
		}
	}
}

func TestValidateRejectsUnusableKeys(t *testing.T) {
	nonCanonical, _ := receipt.ParsePublicKey("f0" + strings.Repeat("ff", 30) + "7f") // y = p + 3
	invalidKeys := []receipt.PublicKey{{}, {2}, nonCanonical}
	for _, point := range curve.EIGHT_TORSION {
		invalidKeys = append(invalidKeys, receipt.PublicKey(*new(curve.CompressedEdwardsY).SetEdwardsPoint(point)))
	}
	for _, key := range invalidKeys {
		if err := key.Validate(); !errors.Is(err, receipt.ErrInvalidKey) {
			t.Errorf("key %v: error is %v, expected %v", key, err, receipt.ErrInvalidKey)
		}
	}
	for seed := range byte(100) {
		if err := deriveTestKey(seed).Validate(); err != nil {
			t.Error(err)
		}
	}
}

func BenchmarkAddress(b *testing.B) {
	key := deriveTestKey(0)
	text := key.Address().String()
	for name, run := range map[string]func(){
		"String":   func() { text = key.Address().String() },
		"Parse":    func() { _, _ = receipt.ParseAddress(text) },
		"Validate": func() { _ = key.Validate() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}

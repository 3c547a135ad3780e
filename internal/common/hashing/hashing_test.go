package hashing

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/replica/offheap"
)

func checkDigests(t *testing.T, prefix byte, messages [][]byte) {
	t.Helper()
	digests := make([][32]byte, len(messages))
	Sum256Batch(digests, prefix, messages)
	for index, message := range messages {
		expected := sha256.Sum256(append([]byte{prefix}, message...))
		if digests[index] != expected || Sum256Prefixed(prefix, message) != expected || Sum256(message) != sha256.Sum256(message) {
			t.Fatalf("message %d of %d bytes: batch digest is %x, single digest is %x, expected %x; without prefix: %x",
				index, len(message), digests[index], Sum256Prefixed(prefix, message), expected, Sum256(message))
		}
	}
}

// The messages touch inaccessible pages, so a read outside them would fault.
func TestEverySizeNextToGuardPages(t *testing.T) {
	pageSize := os.Getpagesize()
	memory := offheap.Allocate(4 * pageSize)
	defer offheap.Free(memory)
	data := memory[pageSize : 3*pageSize]
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, guard := range [][]byte{memory[:pageSize], memory[3*pageSize:]} {
		if err := unix.Mprotect(guard, unix.PROT_NONE); err != nil {
			t.Fatal(err)
		}
	}
	for size := range 4200 {
		checkDigests(t, byte(size), slices.Repeat([][]byte{data[:size], data[len(data)-size:], data[:size/2], nil}, 4))
	}
}

func FuzzBatch(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed)))
		random := rand.New(source)
		messages, sizeLimit := make([][]byte, random.IntN(1+random.IntN(600))), 1+random.IntN(600)
		for index := range messages {
			messages[index] = make([]byte, random.IntN(sizeLimit))
			_, _ = source.Read(messages[index])
		}
		checkDigests(t, byte(seed), messages)

		fixed, digests := make([][96]byte, random.IntN(Sum512Lanes+1)), make([][64]byte, Sum512Lanes)
		for index := range fixed {
			_, _ = source.Read(fixed[index][:])
		}
		size := 8 * random.IntN(13)
		Sum512Batch(digests, fixed, size)
		for index := range fixed {
			if expected := sha512.Sum512(fixed[index][:size]); digests[index] != expected {
				t.Fatalf("SHA-512 digest %d is %x, expected %x", index, digests[index], expected)
			}
		}
	})
}

// BenchmarkSum reports the time per 16 messages.
func BenchmarkSum(b *testing.B) {
	run := func(name string, hashAll func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hashAll()
			}
		})
	}
	digests := make([][32]byte, 16)
	for _, size := range []int{64, 200} {
		messages := slices.Repeat([][]byte{make([]byte, size)}, len(digests))
		for name, sum := range map[string]func([]byte) [32]byte{"standard": sha256.Sum256, "single": Sum256} {
			run(fmt.Sprint(name, "/", size), func() {
				for index, message := range messages {
					digests[index] = sum(message)
				}
			})
		}
		run(fmt.Sprint("batch/", size), func() { Sum256Batch(digests, 0, messages) })
	}
	wide, fixed := make([][64]byte, 16), make([][96]byte, 16)
	run("standard/sha512", func() { sum512Serially(wide, fixed, 96) })
	run("batch/sha512", func() { Sum512Batch(wide, fixed[:8], 96); Sum512Batch(wide, fixed[8:], 96) })
}

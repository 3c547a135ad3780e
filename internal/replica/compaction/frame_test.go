package compaction_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// readStoredFrame returns blocks of one ledger under the standard workload. Archives hold
// frames like it permanently, so a change that makes it unreadable needs a new frame codec.
func readStoredFrame(t testing.TB) ([]byte, []storagetypes.Entry) {
	return readFrameFile(t, "workload_codec5")
}

func readFrameFile(t testing.TB, name string) ([]byte, []storagetypes.Entry) {
	frame, err := os.ReadFile("testdata/" + name + ".frame")
	requireNoError(t, err)
	entries, err := compaction.DecodeFrame(frame)
	requireNoError(t, err)
	return frame, entries
}

func requireRoundTrip(t testing.TB, encoder *compaction.FrameEncoder, entries []storagetypes.Entry) (frameBytes int) {
	t.Helper()
	for index := range entries {
		encoder.AddEntry(compaction.SplitEntry{Entry: entries[index]})
	}
	frame, err := encoder.FinishFrame()
	requireNoError(t, err)
	decoded, err := compaction.DecodeFrame(frame)
	requireNoError(t, err)
	if !slices.EqualFunc(decoded, entries, func(actual, expected storagetypes.Entry) bool {
		return bytes.Equal(actual.AppendTo(nil), expected.AppendTo(nil))
	}) {
		t.Fatalf("the %d decoded entries differ from the %d encoded ones", len(decoded), len(entries))
	}
	return len(frame)
}

func TestStoredFrameHasTheCertifiedEvents(t *testing.T) {
	_, entries := readStoredFrame(t)
	_, earlierEntries := readFrameFile(t, "workload")
	for _, entry := range append(entries, earlierEntries...) {
		certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
		requireNoError(t, err)
		events := blockdata.Events{Certified: certified, Encoded: entry.Events}
		requireNoError(t, events.BuildTree())
		requireNoError(t, new(events.ProveEvent(0)).VerifyInclusion())
	}
}

func TestWorkloadCompressesAsWellAsBefore(t *testing.T) {
	for _, name := range []string{"workload", "workload_codec5"} {
		stored, entries := readFrameFile(t, name)
		frameBytes, limitBytes := requireRoundTrip(t, new(compaction.FrameEncoder), entries), len(stored)*102/100
		if frameBytes > limitBytes {
			t.Errorf("the frame of %s has %d bytes, expected at most %d", name, frameBytes, limitBytes)
		}
	}
}

// The frame has an order whose invalid mode now marks a header with issuers. Its checksum covers the derived order ID.
func TestEarlierFrameKeepsItsOrderIDs(t *testing.T) {
	_, entries := readFrameFile(t, "invalid_mode_codec3")
	requireRoundTrip(t, new(compaction.FrameEncoder), entries)
}

// mutateBytes changes bytes, and repeats ranges so that fields overlap or equal other kinds of field.
func mutateBytes(random *rand.Rand, original []byte) []byte {
	mutated := bytes.Clone(original)
	for range random.IntN(12) {
		target := mutated[random.IntN(len(mutated)):]
		target = target[:min(len(target), 1+random.IntN(80))]
		switch random.IntN(3) {
		case 0:
			target[0] = byte(random.IntN(256) >> random.IntN(8))
		case 1:
			copy(target, mutated[random.IntN(len(mutated)):])
		default:
			clear(target)
		}
	}
	return mutated
}

func TestMalformedRecordsSurviveTheRoundTrip(t *testing.T) {
	_, original := readStoredFrame(t)
	random, encoder := rand.New(rand.NewPCG(1, 0)), new(compaction.FrameEncoder)
	for range 300 {
		entries := slices.Clone(original)
		for index := range entries {
			entries[index].Block, entries[index].Events = mutateBytes(random, entries[index].Block), mutateBytes(random, entries[index].Events)
		}
		requireRoundTrip(t, encoder, entries)
	}
}

func FuzzFrameRoundTrip(f *testing.F) {
	_, entries := readStoredFrame(f)
	f.Add(entries[0].CertifiedHeader, entries[0].Block, entries[0].Events)
	f.Add([]byte{}, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, header, block, events []byte) {
		entry := storagetypes.Entry{CertifiedHeader: header, Block: block, Events: events}
		requireRoundTrip(t, new(compaction.FrameEncoder), []storagetypes.Entry{entry, entry})
	})
}

func TestDamagedFrameIsAnError(t *testing.T) {
	frame, _ := readStoredFrame(t)
	for _, damaged := range [][]byte{nil, {0}, frame[:20], frame[:len(frame)-1], append(slices.Clone(frame[:len(frame)-1]), ^frame[len(frame)-1])} {
		entries, err := compaction.DecodeFrame(damaged)
		if err == nil {
			t.Errorf("%d damaged bytes decode to %d entries, expected an error", len(damaged), len(entries))
		}
	}
}

func TestMutatedFrameIsAnErrorOrUnchanged(t *testing.T) {
	const headerBytes = 13 // Its size is allocated before any check.
	random := rand.New(rand.NewPCG(2, 0))
	frame, expected := readStoredFrame(t)
	for round := range 4000 {
		if round == 2000 {
			frame, expected = readFrameFile(t, "workload")
		}
		start := headerBytes + random.IntN(len(frame)-headerBytes)
		entries, err := compaction.DecodeFrame(slices.Concat(frame[:start], mutateBytes(random, frame[start:])))
		if err == nil && !reflect.DeepEqual(entries, expected) {
			t.Fatalf("a frame with changes after offset %d decodes to other entries, expected an error", start)
		}
	}
}

func TestDecoderReusesMemoryAfterOtherAndDamagedFrames(t *testing.T) {
	frame, expected := readStoredFrame(t)
	var encoder compaction.FrameEncoder
	encoder.AddEntry(compaction.SplitEntry{Entry: expected[0]})
	shortFrame, err := encoder.FinishFrame()
	requireNoError(t, err)

	var decoder compaction.FrameDecoder
	var decoded compaction.DecodedFrame
	requireNoError(t, decoder.DecodeInto(&decoded, frame))
	firstAddress := &decoded.Entries[0].Block[0]
	requireNoError(t, decoder.DecodeInto(&decoded, shortFrame))
	if decoder.DecodeInto(&decoded, frame[:len(frame)-1]) == nil {
		t.Error("a truncated frame decodes, expected an error")
	}
	requireNoError(t, decoder.DecodeInto(&decoded, frame))
	if !reflect.DeepEqual(decoded.Entries, expected) || &decoded.Entries[0].Block[0] != firstAddress {
		t.Error("the second decode of the frame has other entries or other memory than the first")
	}
}

func TestEncoderYieldsWithinAnEntry(t *testing.T) {
	const eventBytes, minYieldCount = 4 << 20, 100
	_, entries := readStoredFrame(t)
	entry := slices.MaxFunc(entries, func(first, second storagetypes.Entry) int { return len(first.Events) - len(second.Events) })
	entry.Events = bytes.Repeat(entry.Events, eventBytes/len(entry.Events))
	yieldCount := 0
	requireRoundTrip(t, &compaction.FrameEncoder{Yield: func() { yieldCount++ }}, []storagetypes.Entry{entry})
	if yieldCount < minYieldCount {
		t.Errorf("an entry of %d bytes has %d yields, expected at least %d", entry.SizeBytes(), yieldCount, minYieldCount)
	}
}

func TestEncoderReleasesTheBuffersOfALargeText(t *testing.T) {
	const textBytes = 16 << 20
	readLiveBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	_, entries := readStoredFrame(t)
	var encoder compaction.FrameEncoder
	requireRoundTrip(t, &encoder, []storagetypes.Entry{{Height: 1, IsCompact: true, ProofOutlines: make([]byte, textBytes)}})
	liveBytes := readLiveBytes()
	requireRoundTrip(t, &encoder, entries)
	if freedBytes := liveBytes - readLiveBytes(); freedBytes < textBytes {
		t.Errorf("a frame of transfers has freed %d bytes, expected at least %d", freedBytes, textBytes)
	}
	runtime.KeepAlive(&encoder)
}

package main

import (
	"fmt"
	"log"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// candidate measures the stored size of descending entries.
type candidate struct {
	name    string
	measure func([]storagetypes.Entry) int
}

func requireResult[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

// listCodecs returns candidates that measure one frame. All but the LZ77 also decode it.
func listCodecs() []candidate {
	text, output, decoded := make([]byte, 32<<20), make([]byte, 32<<20), make([]byte, 32<<20)
	concatenate := func(entries []storagetypes.Entry) []byte {
		text = text[:0]
		for _, entry := range slices.Backward(entries) {
			text = entry.AppendTo(text)
		}
		return text
	}
	newS2 := func(encode func(output, text []byte) []byte) func([]storagetypes.Entry) int {
		return func(entries []storagetypes.Entry) int {
			frame := encode(output, concatenate(entries))
			requireResult(s2.Decode(decoded, frame))
			return len(frame)
		}
	}
	newZstd := func(level zstd.EncoderLevel) func([]storagetypes.Entry) int {
		encoder, decoder := requireResult(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1))), requireResult(zstd.NewReader(nil))
		return func(entries []storagetypes.Entry) int {
			frame := encoder.EncodeAll(concatenate(entries), output[:0])
			requireResult(decoder.DecodeAll(frame, decoded[:0]))
			return len(frame)
		}
	}
	matcher, encoder := new(lz77), new(compaction.FrameEncoder)
	encodeFields := func(entries []storagetypes.Entry) []byte {
		for _, entry := range entries {
			encoder.AddEntry(compaction.SplitEntry{Entry: entry})
		}
		return requireResult(encoder.FinishFrame())
	}
	return []candidate{
		{"s2", newS2(s2.Encode)},
		{"s2 better", newS2(s2.EncodeBetter)},
		{"zstd fastest", newZstd(zstd.SpeedFastest)},
		{"zstd default", newZstd(zstd.SpeedDefault)},
		{"lz77 without decoding", func(entries []storagetypes.Entry) int { return matcher.measureOutput(concatenate(entries)) }},
		{"fields", func(entries []storagetypes.Entry) int { return len(encodeFields(entries)) }},
		{"fields and a read", func(entries []storagetypes.Entry) int {
			frame := encodeFields(entries)
			requireResult(compaction.DecodeFrame(frame))
			return len(frame)
		}},
	}
}

func listCandidates() (candidates []candidate) {
	for _, frameCodec := range listCodecs() {
		for _, frameBytes := range []int{256 << 10, 1 << 20, 2 << 20, 4 << 20} {
			name := fmt.Sprintf("%s, %d KiB", frameCodec.name, frameBytes>>10)
			candidates = append(candidates, candidate{name, func(entries []storagetypes.Entry) (total int) {
				start, size := 0, 0
				for index := range entries {
					size += entries[index].SizeBytes()
					if size >= frameBytes || index == len(entries)-1 {
						total += frameCodec.measure(entries[start : index+1])
						start, size = index+1, 0
					}
				}
				return total
			}})
		}
	}
	return candidates
}

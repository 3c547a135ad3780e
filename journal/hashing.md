# Hashing

## Problem

In a profile of 160 processes at 30,000 offered transfers per second, SHA-256 was the largest
user-space function: 3.7% of 32 cores, plus about 1% in the standard library's buffering. Most inputs
have one to four blocks, and the SHA instructions are bound by latency on a single message.

## Changes

`internal/hashing` computes the same digests in two ways. A single short message is padded in registers
with masked loads. A batch uses one AVX-512 lane per message: 16 for SHA-256, 8 for SHA-512.

`go test -bench . ./internal/hashing`, ns per message, three runs on a heavily shared machine:

| Input | Standard library | Single | Batch |
|---|---|---|---|
| SHA-256, 64 bytes | 333, 300, 254 | 138, 188, 347 | 174, 131, 95 |
| SHA-256, 200 bytes | 813, 621, 930 | 362, 418, 326 | 128, 152, 236 |
| SHA-512, 96 bytes | 472, 551, 422 | | 125, 164, 111 |

- A Merkle root of 100 leaves, level by level in batches: 25, 27, 24 µs before; 10, 20, 10 µs after.
- Batched SHA-512 in signature verification showed no gain above the noise: 4.0, 3.6, 5.0 µs before;
  3.8, 3.4, 5.1 µs after.

A batch runs as long as its longest message, so a group with fewer than six busy lanes on average is
hashed serially. That threshold is an estimate from instruction counts. Masked loads start before and
end after a message, so a test hashes every size next to inaccessible pages.

## Filling the lanes

At 57,000 transfers/s, single hashes still took 17 µs per transfer in the replicas, and the lanes 7 µs. Without AVX-512 all
hashing went through the standard library. Each row is one change by itself, in three runs on the shared machine.

| Change | Measure | Before | After |
|---|---|---|---|
| SHA instructions without AVX-512, no buffering | ns per dependent hash of 100 bytes | 164, 204, 200 | 121, 147, 147 |
| The same, two messages interleaved | ns per message, 16 of 64 bytes | 157, 163, 208 | 74, 82, 101 |
| A batch is sorted by block count | ns per message, 100 of mixed sizes | 64, 84, 82 | 53, 71, 69 |
| `proof.BatchHasher`: the trees of many batches, level by level | µs for 20 deliveries of 8 messages (`BenchmarkInclusion`) | 59, 66, 57 | 36, 33, 31 |
| `receipt.TransferHasher`: each digest of up to 64 transfers | µs to parse 60 statements (`BenchmarkParse`) | 100, 90, 83 | 64, 61, 54 |

Sorting gains nothing on 16 messages or fewer, and costs them 2-27 ns each. With AVX-512, interleaving two messages was no
faster than hashing them singly (116 against 109 ns), because it pads in memory, so only other processors use it.

A later profile on those processors had a fifth of a pair's time in clearing its 1 KiB of buffers. They are now reused, and only the padding is cleared. With both binaries on one Zen 5 core, three times,
batches of 64-byte messages took 6 to 8% less time, and those of 200 bytes 4 to 5%. Single hashes, whose code is the same, took 2 to 5% more, so that is about the method's error.

## Decoding

We expected the codec's calls to be a large part of parsing. They were not: the profile is flat. Median ns per value, with the
three versions taking turns in one process, three runs:

| Work | Before | Inlined reads, shorter set encoding | Also reset in place |
|---|---|---|---|
| Parse and validate an order | 216, 103, 106 | 183, 90, 92 | 160, 76, 81 |
| Encode a statement | 147, 79, 81 | 142, 76, 77 | 137, 73, 73 |
| Parse and hash a statement | 952, 528, 539 | 904, 515, 530 | 931, 520, 531 |

`label.Set` as a struct would stay in registers, but it changes a public type, so it was dropped without a measurement.

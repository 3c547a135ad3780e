# Hashing

## Problem

In a profile of 160 processes at 30,000 offered transfers per second, SHA-256 was the largest
user-space function: 3.7% of 32 cores, plus about 1% in the standard library's buffering. Most inputs
have one to four blocks, and the SHA instructions are bound by latency on a single message.

## Changes

`internal/hashing` computes the same digests in two ways. A single short message is padded in registers
with masked loads. A batch uses one AVX-512 lane per message: 16 for SHA-256, 8 for SHA-512. Processors
without these instructions use the standard library.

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

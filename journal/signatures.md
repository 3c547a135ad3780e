# Signature verification

## Problem

A transfer needs eight owner signature checks and a share of the certificate checks. At 20-25 µs each
with curve25519-voi's batch verifier, the eight alone take over half of the 320 µs budget. Real batches
are often small (1-3 votes), where the batch equation gains little, and one invalid signature makes the
library check its whole batch again.

The current design is in [Signed multi-combs](#signed-multi-combs), with [floating-point limbs](#floating-point-limbs-without-ifma) for AVX2. The sections before those record the first design.

## First design

Each of the eight AVX-512 IFMA lanes checks one signature's own cofactored equation. The starting design
assumed a random linear combination. Without one there is no randomness, no second pass, and no effect of
an invalid signature on its neighbours.

- **Comb tables** for busy keys cut 252 doublings to 15. One table has 28 KiB; a process holds at most
  512, outside the Go heap. Wider digits would save 14 of 91 additions for 60% more memory in each of 160
  processes; that was calculated and not built.
- **Admission** needs 16 valid signatures, and eviction needs twice the victim's count. Building a table
  takes 52-59 µs, about what those 16 uncached checks cost extra, so new keys cannot thrash the cache.
- **Groups of 1-4 signatures** spread each comb over the idle lanes. The square root that decodes R then
  is the largest part: 251 dependent squarings of 16 ns.
- **Signing** gives each lane 32 bits of the nonce, with constant-time table selection. `SignBatch` gives
  each lane its own signature and shares one inversion: in three runs on a busy machine, 4.6-6.1 µs per
  signature in batches of 64 and 6.7-8.0 µs in batches of 8, against 16-19 µs singly.
- **The generator tracks limb bounds** and fails if an addition could overflow or an IFMA operand could
  exceed 52 bits. Random signatures would never find such a bug.

"Library" below is curve25519-voi's own batch verifier, in batches of at most 64.

## Measurements

`go test -bench . ./internal/signature`, µs per signature, three runs on a shared AMD EPYC (Zen 5) at
about 2.9 GHz. A fourth run, during an overload of the machine by other processes, was discarded.

| Workload | Batch | Library | IFMA |
|---|---|---|---|
| 160 replica keys | 1 | 46, 40, 42 | 13.8, 9.8, 12.1 |
| | 3 | 32, 37, 33 | 7.0, 5.5, 5.9 |
| | 100 | 21, 19, 22 | 4.0, 2.8, 3.2 |
| 10,000 owners, Zipf(1.2) | 20 | 22, 24, 25 | 7.0, 4.2, 5.5 |
| | 200 | 22, 24, 20 | 5.4, 3.8, 5.1 |
| | 2,000 | 25, 23, 23 | 4.7, 3.7, 3.7 |
| The same, one invalid | 200 | 37, 27, 42 | 5.2, 3.8, 4.9 |
| New keys, all invalid | 1 | 49, 50, 48 | 57, 46, 47 |
| | 200 | 69, 64, 71 | 8.2, 6.1, 5.6 |
| Signing | 1 | 17.6, 16.3, 17.2 | 13.6, 10.2, 12.0 |

The lanes alone take a large batch from 21 to 6-8 µs, and the tables take it to 3-4 µs. For a single
signature the lanes alone gain nothing, and the tables gain a factor of four.

## What did not help, and what is left

- The estimate was under 2 µs for a cached key. A field multiplication has 55 multiplier instructions, or
  28 cycles at two per cycle, so a table addition needs at least 68 ns. It measures 102-154 ns.
- Reordering the point formulas, and summing columns by Horner's rule, gave no gain above the noise
  (table addition, four runs each: 102-142 ns before, 112-122 ns, then 102-154 ns). Both stayed, because
  the result uses fewer registers.
- Profile of cached keys: table additions 52%, square roots 9%, SHA-512 9%, doublings 7%, scalar
  reduction about 8%. The hash was vectorized later (`hashing.md`); the reduction was not.
- Cold tables cost less than feared. Rotating over 30 verifiers, batches of 24 took 2.9-3.7 µs per
  signature against 2.2-3.0 µs with one. Prefetching eight steps ahead instead of three gave 3.0-3.9 µs.
- A planted bug that ignores failed point decoding survived every verdict test, because a point off the
  curve almost never satisfies the equation. Decoding now has its own differential fuzz test.

## First attempts without AVX-512

One type of 32-core machine has only AVX2 and ADX, and verification dominated there. Three designs were
built. The figures are µs per signature on the Zen 5 machine with AVX-512 disabled: the 5th percentile of
60 calls, because it was heavily shared. Ranges cover three runs; AVX2 had one.

| Keys, batch | Library | Merged keys (chosen) | Combs on AVX2 lanes | Combs on ADX, merged keys for the rest |
|---|---|---|---|---|
| Replicas, 1 | 28-29 | 31-33 | 31 | 14-20 |
| Replicas, 3 | 22-23 | 21-23 | 17 | 12-17 |
| Replicas, 100 | 13.6-14.0 | 12.6-13.2 | 10.5 | 10.7-12.8 |
| Owners, 20 | 15.2-22.1 | 12.9-13.2 | 18.7 | 14.1-18.5 |
| Owners, 100 | 14.2-15.5 | 11.1-11.8 | 14.2 | 12.5-17.8 |
| New keys, 1 | 32 | 34-36 | 125 | as merged keys |
| New keys, 100 | 18.3-20.1 | 15.0-15.1 | 31 | as merged keys |

The chosen verifier has one term per distinct key in the batch equation, caches decoded keys, and bisects
a failed batch. It gains about 20% on owners and loses about 10% on single signatures.

Both comb ports were expected to reach 7-9 µs. Eight field multiplications take 65 ns with AVX2 and 75 ns
with ADX, against 13 ns with IFMA, and at that price the batch equation's fewer additions matter more
than the tables. The ADX port halves the cost of votes, but a network of 4 ledgers at 2,000 transfers per
second did not gain: its replicas used 12.7, 14.1 and 13.9 s of user time, against 10.3, 14.0 and 11.6 s
without it. Both ports are in `experiments/signature-backends`. Without IFMA, verification stayed about
three times as expensive.

## Signed multi-combs

In profiles of 160 replicas, verification took 58 µs per transfer with IFMA (57,000 transfers/s) and 247 µs without it
(30,000/s). With IFMA, a third of that went to the keys without a table.

- **A signed multi-comb** replaces rows of signed windows. For the same memory, a cached signature takes 58 additions
  instead of 91.
- **R is not decoded.** The verifier computes s·B − k·A, with one inversion for up to 256 signatures, and compares encodings.
  Only a vector with a mismatch decodes R and checks the cofactored equation, so the verdicts are still those of ZIP-215.
- **Every key gets a table.** Building a 768-byte comb and using it costs about the same as a windowed multiplication, so the
  windowed code is gone and the table is kept. The next signature of that key takes 63 doublings instead of 252. Busy keys get
  a 24 KiB comb, built eight keys at a time. A process holds at most 18 MiB of tables, up from 14 MiB.
- **AVX2 runs the same Go code** and the same generated formulas on four lanes, in radix 2^25.5. Its multiplication is a
  subroutine, to keep the code small.
- **Signing** uses a 6 KiB comb of affine points with constant-time selection, and hashes in lanes.

`GODEBUG=cpu.avx512f=off` selects AVX2, and `cpu.avx2=off` the merged-key verifier that other processors use.

µs per signature on the shared Zen 5 machine, three runs. The four implementations took turns on each batch in one process; a
figure is the mean of the fastest 90% of calls, after 30,000 signatures of warm-up. The first run preceded grouped builds.

| Keys, batch | IFMA, first design | IFMA, multi-comb | Merged keys (library) | AVX2, multi-comb |
|---|---|---|---|---|
| Replicas, 2 | 8.3, 7.6, 6.7 | 7.0, 6.2, 5.6 | 37, 34, 29 | 12.2, 10.9, 9.7 |
| Replicas, 30 | 4.4, 3.6, 3.1 | 3.0, 2.5, 2.2 | 23, 20, 16 | 7.9, 6.2, 5.5 |
| Owners, 20 | 6.2, 4.1, 4.6 | 5.2, 3.4, 3.9 | 21, 15, 16 | 12.1, 8.3, 8.9 |
| Owners, 200 | 5.3, 3.3, 3.5 | 4.0, 2.2, 2.4 | 16, 10, 11 | 11.2, 6.7, 7.3 |
| New keys, all invalid, 1 | 58, 47, 40 | 64, 54, 48 | 51, 42, 36 | 131, 108, 94 |
| New keys, all invalid, 50 | 9.5, 6.9, 6.9 | 10.4, 8.0, 8.1 | 120, 93, 91 | 37, 27, 27 |
| Signing, 1 | 9.8, 9.6, 10.2 | 8.5, 8.4, 8.8 | 11.8, 11.6, 12.2 | 14.1, 13.9, 14.7 |
| Signing, 40 | 4.2, 3.3, 3.4 | 3.0, 2.3, 2.4 | 14.4, 11.9, 12.2 | 6.6, 5.3, 5.5 |

The first three changes were built together and not measured separately. With them, the replicas' verification took 43 µs per
transfer at 75,000/s with IFMA, of which 6 µs built wide tables. AVX2 loses where it cannot fill its lanes: on a single new key,
and on a single signing.

**Grouped builds, alone.** Mean CPU time from an empty cache, with 80% owner and 20% replica signatures, IFMA, three runs:

| Batch, signatures | First design | One key per build | Up to eight |
|---|---|---|---|
| 8, 20,000 | 6.7, 7.7, 6.6 | 6.6, 8.1, 6.8 | 6.0, 6.7, 6.0 |
| 30, 60,000 | 6.5, 4.8, 5.2 | 5.5, 4.3, 5.3 | 5.1, 4.1, 4.3 |
| 200, 300,000 | 4.0, 3.5, 3.8 | 3.0, 2.8, 3.5 | 2.9, 2.5, 2.8 |

### Wrong guesses

- Counting multiplications predicted half the time with IFMA; the gain is 10-30%. A vector takes as long as its slowest lane, so
  one new or rare key sets the price of a small batch. Selecting entries and looking up keys are another 14% of the profile.
- A narrow table of two blocks (1.5 KiB, 31 doublings) should have helped small batches. In one run, the times relative to
  one key per build were 0.93, 0.91 and 0.94, against 0.92, 0.92 and 0.95 with one block.
- The shared inversion is a hazard. A spare lane with z = 0 would zero that lane in every vector, and a signature with R = 0
  would then match. Spare lanes hold points on the curve, and a test and a planted bug cover this.
- Grouped builds did not show on 32 cores: in a 20-second run at 82,000/s, verification still took 43 µs per transfer, 8 µs of it
  for wide tables. Over half of that was in the code that first writes their memory, so we attribute it to page faults.
  Admitting a key after 128 signatures instead of 32 gained 2-8% on the shortest run above and lost 4-5% on the longest; 32 stayed.

## Floating-point limbs without IFMA

In a cluster's profile without IFMA, a signature took 9 µs, and two thirds of that were field multiplications. The integer version had ten limbs, 109 multiplications and about 250 vector operations.

A fused multiply-add can split a product exactly. One rounds the column's sum to the next limb's weight, and a second yields the error of that rounding. Six signed `float64` limbs in radix 2^42.5 then take 179
operations. They have ten spare bits, so the factor 19 is applied before the multiplication, and no sum in the point formulas needs a carry. The generator tracks bounds and fails if an operation could round a value that
must be exact. The verdicts are those of the other backends, and the same differential tests check them.

The variants ran at the same time on one core of a loaded Zen 5, on 500,000 distinct signatures of 10,000 keys with Zipf(1.2), in batches of 128. Each batch was followed by writes to 1 MiB of other memory.
The figures are the mean thread CPU time of the second half, in µs per signature, on three cores. Each row includes those above it.

| Variant | Verification, AVX2 | Verification, IFMA | Signing, AVX2 |
|---|---|---|---|
| Integer limbs | 6.32; 8.56; 6.50 | | 6.47; 8.30; 6.62 |
| **Floating-point limbs** (chosen) | 5.43; 7.03; 5.57 | 2.64; 2.98; 2.75 | 5.60; 7.68; 5.65 |
| No product for t before a doubling | 5.38; 6.80; 5.53 | 2.60; 3.01; 2.72 | 5.55; 7.62; 5.60 |
| Also tables of 3 KiB for 4,096 keys, and 288 KiB for 32 keys and the base point | 5.20; 6.49; 5.37 | 2.65; 2.99; 2.77 | |
| Instead 192 KiB for 48 keys, and 768 KiB for the base point | 5.15; 6.25; 5.18 | 2.58; 2.90; 2.71 | |

So verification gains 14 to 18%, and signing 7 to 15%. An earlier and noisier series of separate runs had shown a fifth. Processors with only two floating-point ports, such as Intel's before Alder Lake,
may gain nothing; none was measured.

We had counted 30% for the larger tables. **Their cache misses cost most of what their fewer additions save.** They gain 4 to 8% with AVX2 and up to 4% with IFMA, for 22 MiB in each replica, and were rejected.
A base point table of 6 MiB, with 16 additions instead of 26, was 7% slower with AVX2 and 18% with IFMA. Two of the variants are in `experiments/signature-backends`.

Three more designs were counted and not built:

- **Five floating-point limbs** need a carry before each product, and about as many operations.
- **One level of Karatsuba** on the integer limbs saves a tenth of the operations, and needs more carries.
- **A batch equation** for 2,000 signatures costs about as much as the tables do, because it must decode each R.

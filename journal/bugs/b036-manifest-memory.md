# B36: one unsigned manifest exhausted the memory of replicas and clients

**Found by** an independent test of the input guards.

**Symptom.** A gossip frame, a `keys` answer or a request with the manifest `{"ledgers":[0,0,...]}` ended replicas, gateways and auditors with "out of memory".

**Cause.** `encoding/json` allocates a 248-byte element for each 2 bytes, and continues after a type error. The count was checked afterwards. Every other JSON answer with a list had the same defect.

**Fix.** Package `boundedjson` charges each list element while it decodes, and stops at 8 MiB plus twice the input. It also bounds big integers, whose conversion is quadratic. All
answers of replicas, query bodies, manifests, and evidence, proof and order files use it. A manifest over 4 MiB is refused unread, and gossip is read only from the replica's peers.
A manifest in a certified block is still decoded without the bound: an earlier release accepted one with a repeated, padded field, and that block must replay.
Counting commas before decoding was considered, but it cannot tell a list of small numbers from a list of large structures.

**Tests.** `TestUnsignedManifestIsRefusedInBoundedMemory` (1,364 MiB without the fix), `TestCostlyInputIsRefused`.

**Cost.** One callback per decoded JSON value; not measured. No order or read is JSON.

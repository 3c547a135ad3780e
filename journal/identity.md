# Authentication, key changes and revocation

## Problem

A peer with an old manifest must verify a replica whose key was replaced. A refused client must learn why. A revocation must reach 40 operators who
share no machine.

## Decisions

**The epoch chain is in the replica's TLS certificate.** The starting design has a replica present it when a connection opens. As a first message,
that needs a half-authenticated connection state, once for replicas and again for gRPC. As an X.509 extension of a self-signed certificate, it is checked
by one function during the handshake. The cost is Go's 256 KiB limit on a certificate message, which bounds a ledger's lifetime key changes.
The constant was first 1,024, so a ledger could have committed a chain that no peer would accept. It is now 149 changes: with the largest encodings
they take 228,885 bytes, and a test completes a handshake with them.

**Client certificates are checked after the handshake.** A TLS alert says only "bad certificate". So TLS proves possession of the key, and an invalid
client gets two seconds in which every stream fails with the cause. The first version still let TLS reject a missing certificate, which names no cause
reliably: in TLS 1.3 the client has finished its handshake before the alert arrives.

**Revocation is a list of keys in the manifest.** A separate revocation list would need its own signature, version and distribution. The manifest has
all three. A replica saves what it has learned beside its log, because its configured manifest file can be older.

**`manifest publish` compares digests.** It took the refusal `stale_version` to mean that the ledger had the manifest. An authority that restores an
old profile signs a second manifest of a used version, so its revocation was reported as adopted and had no effect.

**Key files are not encrypted.** Replicas and gateways start unattended, so a passphrase would be stored beside the key. Keys have mode 0600 in
directories of mode 0700, and no replica backup holds one. Owners with a hardware module implement `client.Signer`.

**Small sizes are refused.** A test of configuration variants found that the TOML decoder assigns `retention_size = 500` without calling the parser, so a
forgotten unit would have deleted the archive. Validation now checks the value after decoding.

**A new disk that sees a certificate recovers.** `replica create` on a replacement machine first relied on `--rejoin`; without it the replica forgot its
prepares. Inverting the flag would not help an operator who repeats the installation commands. Now a certificate during the first start begins recovery.
The cost: a replica that is really new but starts after the first block needs all three peers once. The simulator found that at once, by wiping a second
disk in that window, which halts the ledger until a rebuild. Still unprotected: a disk recreated while two peers, or one and a liar, report no block.
`first-start.md` has the rule that replaced this one.

## Devnet processes

A PID file alone can name an unrelated process after a reboot. Each child inherits a lock on its PID file, and counts as running only while that lock is
held. Ports are below 16,000, so that an outgoing connection cannot take the port of a stopped replica. A random range with a bind check collided
between parallel test packages, because the ports are unbound until the replicas start; ranges now come from a cursor file under a lock.

The launcher runs the current executable by default. A test binary that did not dispatch its arguments therefore reran its tests in every "replica", and
about 1,600 processes used up the machine's threads. A devnet's child can no longer start processes.

# Unauthenticated connections

The replica's port stopped accepting at 1,024 pending handshakes, and the monitoring port had no limit. With a limit of 256 file
descriptors, 1,200 connections without a certificate left a b3ceb6e replica unable to answer
(`TestIdleConnectionsDoNotStopAReplica`).

A blocking limit, such as `netutil.LimitListener`, protects the descriptors but gives all slots to whoever holds them longest. A
shorter timeout only raises the rate that a flood needs. A fixed limit per address breaks devnets and clients behind one NAT.
These were rejected without being built.

`connlimit.Pool` always accepts, and closes an old connection of the address that has the most. Within that address it takes from
the larger of two groups, those that have sent a ClientHello and those that have not. Always closing silent ones first looks
right, but every honest connection is silent for a moment, so a pool full of stalled handshakes would evict each at once.

A flood from very many addresses, or a fast one from a client's own address, can still close that client's handshakes. Established
connections and the descriptors for files are not affected. Nothing identifies a client before its handshake ends; `TestFloodClosesNoHonestHandshake` is expected to fail.

No eviction rule can fix that. A flood can send the same ClientHello from the same address as the honest client, so a full pool cannot tell which connection to keep. Preferring addresses
that have authenticated before would not stop a participant, which can authenticate from each of its own.

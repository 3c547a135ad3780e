# Inputs that become invalid while they wait

## The problem

A review of the authority's key revocation asked what happens to a request that was verified just before it. The pool and the channel
queues verify an input once, but followers verify each proposal against their present keyring. Validity is not monotonic:

- A key change at height H invalidates the old keys' certificates above H. A dishonest ledger can publish it after those certificates.
- An auditor's certificate expires or is revoked, and so can a key of the authority.

If all four replicas hold such an input, every leader proposes it and every follower rejects the block. A request halts the ledger until its
deadline, up to an hour. A delivery has no deadline. It gets worse with two different changes of one key epoch: a keyring keeps the first that
it sees, also on disk, so a dishonest ledger can split an honest ledger's replicas two against two for good.

The auditor's certificate had a second effect. An exporter ignored a challenge whose certificate was no longer valid, although another
ledger had committed it. After 12 s that ledger disputed the honest exporter, and nothing could answer the challenge any more.

All five cases of `scenario_invalidated_test.go` failed. The first version of the two delivery cases passed without any fix, because its forged
delivery never verified. The simulator's dishonest ledgers had not found any of this: they change no keys.

## Options

| Option | Verdict |
|---|---|
| Verify at every proposal | Doubles the leader's checks of deliveries, for a rare event |
| Verify again when the keyring changes | Misses an expiry |
| Verify again in each new view | Chosen. Costs nothing normally, and one view change for each invalidation. A ledger has at most 149 key changes. |

| Option for conflicting changes | Verdict |
|---|---|
| Accept every variant | The number of variants has no bound. |
| The lowest hash wins | Three retired keys could take over a ledger. |
| The leader drops what followers reject | Each retransmission costs a view change. |
| Replicas compare their epochs, and refuse all certificates of a ledger with a conflict | Chosen. The result does not depend on the order of arrival. |

Only gossip records a conflict. A client's keyring does not, because a retirement must still verify the ledger's archived statements.
The conflict is not stored: replicas whose keyrings differ find it again after a restart.

## What remains

Three retired keys could already get a ledger marked faulty. They can now also make it count as down, so its open orders wait for a retirement.
A conflict is logged, but is evidence only if it also proves a fork. Replicas of `b3ceb6e` can still be halted in these ways.

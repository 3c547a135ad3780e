# A key change whose certificate is lost

## Problem

At commit 0410e28, 2 of 100,000 simulator seeds halted. Our first guess was wrong for both.

| Seed | Guess | Cause |
|---|---|---|
| 30483 | The rule for a late first start | A partitioned leader committed its own key change, restarted with the new key, and lost the commit to disk damage. Only the client had the certificate, so no peer accepted the key. |
| 70038 | A lost certificate | The simulated operator never installed the new key. A real one would also have waited: the replica had restarted, and reported `starting` instead of the key that it needs. |

## Options

| Option | Verdict |
|---|---|
| Wait until the change is durable on the replica | That was the procedure, and it held in seed 30483. |
| Wait until three replicas have committed it | Not built. Peers refuse the retired key, so with a silent liar only two may report it. |
| A replica holds both keys | Not built. It needs two TLS identities, and keeps a key that may be compromised. |
| Install the proof with the key | Chosen. A replica that has the key can always prove it. It costs the operator one more file. |

The proof contains the certificate, and consensus now reads it from the keyring once per status interval. No message changed.

## Result

A temporary simulator drew mostly key changes, disk faults and late starts. It also partitioned the first replica to commit a key
change, and erased its disk. Of 1,500 seeds, 138 failed before the change and none after it. Another 8,000 then passed.

## A start without the proof

An operator who omits the proof relies on the copies in the data directories, and seed 30483's schedule still halts that ledger.
Installing the proof and restarting the replica ends the halt. The documented key replacement cannot reach this state, but the steps for
a lost machine omitted the proof, and the first release wrote none. The replica said nothing, and once its disk was lost, `/ready` asked
for the retired key.

| Option | Verdict |
|---|---|
| Refuse to start | Not built. It would stop every replica whose key the first release replaced, and one with an empty disk whose peers have the proof. |
| Write the proof from the data directory | Not built. The unit makes the key's directory read-only. |
| Warn at each start, and name the proof in `/ready` | Chosen. The warning also covers a stale proof of an earlier key. |

# Old disks

## Problem

At b3ceb6e, putting old copies of a ledger's four data directories back undid a saved order, and `status` showed 4/4. Two old copies
were enough with one lagging replica. The only defences were seeing one's own later vote, and a wait of 2 s for other ledgers. Neither
sees a same-ledger order, and an isolated start outlasts the wait. The wait cannot simply be endless: an ordinary restart must work while
another ledger is down. So a replica has to tell an ordinary restart from an old copy locally.

## Options

Only the chosen design was built and measured. The others were rejected by reasoning.

| Option | Result |
|---|---|
| A mark outside the directory, synced per block | A second sync on every commit. |
| The same, unsynced (chosen) | 1.8 µs per block (`go test ./internal/replica/storage -run '^$' -bench WriteMark`, ext4, one run on a loaded machine). It follows the log's sync, so a power loss leaves it behind, never ahead. |
| A log offset as the mark | Log repair rewrites segments, and an offset means nothing to an operator. Height and view do. |
| Inode number or birth time as the identity | `cp` over an existing file keeps both, and ext4 reuses inode numbers after `rm -r`. |
| The ctime of a file that is never written (chosen) | No copy can set it. The price: `chown` and `chmod` look like a copy. |
| Device number or boot ID | Both can change at an ordinary reboot. |

`rsync` skips the unchanged anchor, so the identity also has the mark's inode, and whether its mtime is before its ctime.

The mark is beside the key, because a snapshot of the data volume would include a sibling of the data directory. The released systemd
unit makes the key's directory read-only, so the sibling is the default there; otherwise every such upgrade would have failed to start.

## Adoption

The first plan was an offline command that only rebinds the mark. It cannot refuse four old copies that bring their own marks, so the
replica completes the check: all three peers and all other ledgers must answer, without a timeout.

Comparing certificates was not enough. After `kill -9` the last certificate may be on no disk, and the lock of the one latest replica is
then all that is left of a saved order, while three old replicas supply three reports without it. Making the leader wait for all four
reports would stall the ledger if a replica died before the first block. Instead an adopted replica asks each peer for the next block, and
after seeing a locked one prepares only what the reports require (script `adoption`).

A peer ledger's first summary could omit its certificate of this ledger, because it believed that the previous process had it. Summaries are
now probes until the peer has acknowledged one of this process.

An unproven replica does not write the mark. If it did, starting a wrong copy once would invalidate the right directory.

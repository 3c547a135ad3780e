# Independent check of the fixes for containers, name servers and proxies

A model that had written none of this code read the diff and tested it. Each fix below has a test that failed without it, unless its row says otherwise.

## Restored directories

An old mark was restored over a newer one on ext4, in 14 ways, with rsync 3.4.4, restic 0.18.1, borg 1.2.4, rclone 1.73, `tar`, `cp` and `dd`, also in place and sparse.
The [seal](mark-seal.md) noticed all but `dd conv=notrunc,sparse` with `touch -r`. The guess that restic would skip the unchanged hole was wrong.

The larger gap needed no copy. Move the data and the mark aside with `mv`, let the replica recover and vote, and move both back. A rename sets the ctime, on which
release 877c948 relied, but keeps the inode and the blocks.

| Option | Result |
|---|---|
| Require an old mtime of the mark's directory | Any other new file there, such as a key, would halt the ledger at the next `chgrp`. |
| A second file beside the mark | `mv *` takes it along. |
| The latest stamp in an extended attribute of the mark's directory (chosen) | It stays when the files move, and `dd` does not reach it. It costs one `setxattr` per vote and no sync. |

The first two were rejected by reasoning, and the cost under load was not measured. Without the attribute a directory is proven by its ctimes alone, as in the release.
A snapshot of the file system, or a move of the mark's whole directory, keeps every ctime, so the release did not notice it either; that follows from the code.
XFS, btrfs and ZFS were not tested.

## Lists

| Fault | Fix |
|---|---|
| A long list ignored `suspect_first`, so the console showed tainted receipts only after a click, and at most 100. | Two passes over the list, for short lists too. The cursor sums the hashes of the suspect receipts of both, and expires if they differ. The console searches in the background. Its browser test was written after the fix. |
| Totals were sums of parts. During splits, `holdings` printed 284,002 t for 284,000 t in two of two runs. | A gateway takes totals from one listing, or refuses. `holdings` reads the feed since its first part, and lists again at once if a receipt was replaced. `--snapshot` does so from the start. |
| With a page boundary between two copies of an ID, one that moved was listed twice or missed. | Copies share a page. If they exceed the limit, the cursor has a hash of their locations. |
| One lying replica could fail an exposure over HTTP: its invented IDs counted towards the part's size. | Only receipts that a quorum confirms count. |
| A later page ignored a different `ledger` or `as_holder`. | Status 400. |

On real processes, with 142,000 receipts and two gateways with different part sizes in turn, each receipt was listed once while 100 moved after every page.
The 30 tainted ones came first, in 0.9 s. A list by holder was complete. A ledger that was killed after the first page gave status 503, and the next list named it.
Lying replicas and copies were tested only against fakes. The 2 million receipts were not measured again.

Of the four deleted tests of the cache, the two about its bounds had a successor. The two promises that other listings expire no cursor had none, and now have `TestOtherListingsExpireNoCursor`.
`reconcile` reads no window, and is unchanged.

**Left open.** A dishonest ledger can claim too many receipts in each wide window and none in the narrow ones, so the list never ends. Refusing to shrink after an empty window
would let any participant with 65,536 chosen IDs hide an honest ledger from a victim's list. A [bisection](list-cursors.md#a-ledger-that-prolongs-a-list) has since fixed that.

## The order store

- If the first generation's commit marker was outdated, or was missing after that generation had been pruned, the store opened without its later generations. Their keys would have acted again.
  Opening now looks for a later generation, and completes the freeze or reports damage.
- Pruning deleted a key's newer binding and so exposed the frozen one, such as a refused first attempt in place of the saved second. It also reported a deletion that it had not made.
  It now fails and deletes nothing until the frozen generations can go, and deletes the earliest first. A stored cutoff per generation would have hidden the keys, but freed no space.

## Nine tests that failed under the race detector

They showed no wrong answer: the ledger was named as unavailable, and most of the tests discard that result. Nor were they slow, at 0.3 s each for three of them.
`getHeight` gave up on a quorum's answers after 1 s, which the first TLS handshakes can take on a busy machine. It then waited 9 s for a certified read, which the fakes never answer.
A real ledger that sheds or cannot commit would not either. Both now run until one succeeds.

With 32 threads on one core, seven runs of five of these tests failed before the fix, and none after it. `TestRejectionByOneOfSeveralSourcesIsNotFinal` spent its 1.5 s
on the handshakes, and now connects first, as other tests do. Its failure was not reproduced.

The changes for name servers, streams per certificate, proxies and trade files were read, and not run again.

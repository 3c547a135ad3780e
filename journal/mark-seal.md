# Telling `chgrp` from a copy

**Problem.** A directory was proven by the ctime of `ANCHOR` and of the mark ([old disks](old-disks.md)). Kubernetes runs `chgrp` and `chmod` at each mount, which sets every
ctime. After a restart of all four replicas, none was proven and the ledger halted.

The hard case is `cp -a old/. current/`. It keeps inode numbers and birth times, and restores contents and mtimes. `stat` shows the same as after a `chgrp`.
The options that lost were rejected by reasoning.

| Option | Result |
|---|---|
| Birth time or inode generation instead of ctime | Misses every overwrite in place. |
| Ask the peers | Four old copies agree with each other. |
| A new inode at each start and clean stop | Misses a copy from a run that ended in a crash. A crash is when copies get restored. |
| Rename a witness file at each vote, with a directory sync | Exact, but each vote waits for a commit of the file system's journal. |
| The same without the sync | Misses a copy from the last 5 s before a power loss, and breaks tools that walk the live directory. |
| A block layout that no copy has (chosen) | No cost per vote, and it survives a power loss. |

Both files are 128 KiB long with data only in the first sector, and have 256 KiB preallocated past their end. A tool that creates or truncates the file
loses the preallocation. A tool that overwrites without truncating fills the hole. The inode numbers, the link count and an upper bound of each mtime are still checked.

The rule only adds to the old one: a directory whose ctimes are unchanged is proven as before. So a file system that cannot preallocate, or that drops the blocks, behaves as in
the last release. It was tested on ext4 only.

**What is weaker.** Writing just the first sector of an old mark in place and then setting the mtime back (`dd count=1 conv=notrunc` and `touch -r`) was detected by the ctime, and now is not.
No copy tool that we know does that: `rsync --inplace` writes only changed blocks, but it ends with `ftruncate`. Version 3.5.0 was detected with and without `--inplace`, `--sparse` and `--preallocate`.

**A bug of the first version.** It read the file identity right after sealing. If the syncs before that took over 500 ms, the mark's ctime was past its stamp, and the identity
said "overwritten". A mark that was really overwritten then matched it. One run of the tests on a busy disk failed, and 270 repeats did not; `TestOverwriteIsDetectedAfterSlowBinding` now forces that delay.

**Test.** `TestMarkBindingDetectsCopies`, and `TestUnsealedMarkIsSealedAtFirstWrite` for the upgrade.

**Later.** The [independent check](independent-check-deployments.md) found that `mv` also keeps the seal, and closed both gaps with an extended attribute.

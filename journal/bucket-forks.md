# A copy of the network that shares a bucket

## Problem

A copy has the same keys, so its blocks and signatures are valid. The root's last header shows a fork, but a read finds its file by a listing, and took any signed one. If both uploaded a file at the same time, either could answer with the other's blocks.

## Options

| Option | Verdict |
|---|---|
| The root lists each file | It would grow with the history. |
| A read follows the hash chain to a known header | It reads every later file. |
| Compare the files that overlap | It cannot tell which is right, and fails if the right one is lost. |
| A table's name has its process, and the root has the last height of each process | Chosen. A read needs no further request, and the root grows by about 35 bytes per start that uploads. |

Only the last was built. A process has one chain, and a copy is another process. The height is needed because a copy inherits the root of a process that keeps running: without it, `TestForkedCopyReadsNoLaterFileOfTheOriginal` fails.
The tests give the other chain's process the lowest number. With random ones, that test passed without the height, because the right file happened to be listed first.

A clone of a running machine's memory has the same number, and is not covered. The checkpoints of statements already have their header's hash.

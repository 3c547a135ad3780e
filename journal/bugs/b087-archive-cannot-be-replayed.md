# B87: the archive could not rebuild the state

**Found by:** a review of the documented limits.

**Symptom:** After all four replicas have lost their snapshots, the ledger waits for block 1 forever, although its archive is complete. This was shown in the
simulator.

**Cause:** Execution reads each delivery's acknowledgement, size, and its certificate's height and view. A compaction deletes them, along with every delivery
that only acknowledges.

**Fix:** A compact entry keeps an outline of each delivery: the numbers and list lengths of its proof. A block of the original size follows from them, with
zeros for hashes and signatures. A repair executes such blocks in short steps once peers have supplied no snapshot for 5 s, and compares each result with its
header. Under rules version 3 the contents digest covers the outlines, so one peer can supply a missing block. Outlines of earlier rules are stored but not sent,
so all releases still agree on those entries' digests.

**What remains:** Release 9fe2ba7 has deleted these inputs from the blocks that it compacted, and a pruned archive lacks the first blocks. Both need a backup.
A replay writes no snapshot at a compact block, because peers could not verify it. So a restart begins it again, and old data files stay until it ends.

**Cost:** About 16 bytes per delivery before compression, and a hash of each compact block that is sent to a peer. Neither was measured.

**Test:** `TestArchiveReplacesLostSnapshots`, `TestExpandedBlockHasOriginalSizeAndContents`, and "hidden outlines" in `TestOneReplicaCannotForgeHistory`.
`TestPrunedLedgerRecoversFromLostSnapshots` is expected to fail.

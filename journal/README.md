# Journal

Each entry has one design decision or measurement: the problem, the options with their numbers, and what failed. An entry describes its own time, and
[the manual](../README.md) describes today's product. The notes on single bugs have [their own index](bugs/README.md).

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [Roofline of one cross-ledger transfer](roofline.md)
- [The highest rate across machines](cluster-rate.md)
- [200 ledgers across machines](two-hundred-ledgers.md)
- [Runs across machines](several-machines.md)
- [What limits the highest rate on one machine](saturation.md)
- [Speed of the main job](speed.md)
- [The steady state: compaction's cost and tail](steady-state.md)
- [The CometBFT peer](peer-benchmark.md)
- [Figures of release b3ceb6e](figures-of-b3ceb6e.md)
- [Figures of release 877c948](figures-of-877c948.md)
- [The cost of the correctness fixes](cost-of-rules-3.md)
- [Random faults on real processes](fault-runs.md)
- [The load generator](load-generator.md)

## The protocol between ledgers

- [The commit protocol of rules version 4](commit-protocol-v4.md)
- [The cost of waiting for the issuer](confirmed-path.md)
- [Pushed outcomes](pushed-outcomes.md)
- [Policies as ledger state](policy.md)
- [Channels](channels.md)
- [Costs that grow with the number of ledgers](network-size.md)
- [Endorsement rests on the issuer's registry](endorsement.md)
- [The cost of baskets and merges](merges-and-baskets.md)
- [Merged receipts, and orders of several sources](merged-receipts.md)
- [Retirement](retirement.md)
- [Retirement from the registries](retirement-from-registries.md)
- [The upgrade to rules version 4 is a cutover](upgrade-cutover.md)
- [Locks, freezes and indivisible lots](terms.md)
- [Accounts and signers that can fail](accounts.md)
- [Cash, selection by quantity, and delivery against payment](cash.md)
- [Finding a receipt and its taint without asking every ledger](receipt-homes.md)
- [Verifying old IDs during an outage](old-ids.md)
- [A copy of the network that shares a bucket](bucket-forks.md)
- [A flood of parked steps](parked-step-flood.md)

## Dishonest ledgers

- [Detection](detection.md)
- [Challenges](challenges.md)
- [Disputes under backlog](disputes.md)
- [Forgeries under a real ID, and padded evidence](forgeries.md)
- [An auditor's checkpoint](auditor-checkpoint.md)
- [Why the auditors fell behind at 300,000 transfers/s](auditor-feeds.md)
- [The resolver under overload](resolver-throttle.md)

## Consensus

- [Two vote rounds, one sync](two-vote-rounds.md)
- [A window of blocks](window.md)
- [The tables, the log and the event loop under a window of blocks](state-under-a-window.md)
- [Two checks of each signature instead of four](partial-checks.md)
- [How soon blocks and channel batches are sent](pacing.md)
- [Which inputs a full block takes](block-order.md)
- [The fixed cost of a block, and the busiest ledger](block-cost.md)
- [Replacing a silent or slow leader](leader-monitor.md)
- [Censorship, pace and slow links](censorship-and-slow-links.md)
- [A late first start and a recreated disk](first-start.md)
- [Old disks](old-disks.md)
- [Telling `chgrp` from a copy](mark-seal.md)
- [A key change whose certificate is lost](key-change.md)
- [Replacing operator and authority keys](key-changes.md)

## The replica

- [How the replica joins its parts](replica.md)
- [Replica components and monotonic time](replica-components.md)
- [Stages beside the event loop](replica-stages.md)
- [The event loop and the fixed limits at 300,000 transfers/s](event-loop-and-limits.md)
- [Execution in partitions](partitions.md)
- [The execute stage of the busiest ledger](execute-stage.md)
- [Parallel execution of a block](parallel-execution.md)
- [Execution under rules version 4: cost, and the first review](ledger-execution-v4.md)
- [The cost of the ledger's state machine](ledger-speed.md)
- [Removing work from execution](ledger-work.md)
- [The work and the bytes of one transfer](transfer-cost.md)
- [Hashing](hashing.md)
- [Signature verification](signatures.md)
- [Live state: tables in memory, not Pebble](live-state.md)
- [A replica's memory](memory.md)
- [Admission control](admission-control.md)
- [Wake-ups in the transport and the event loop](transport.md)
- [Authentication, key changes and revocation](identity.md)
- [Unauthenticated connections](unauthenticated-connections.md)
- [Hundreds of processes on one certificate](processes-per-certificate.md)

## Storage

- [How the log reaches the disk](log-sync.md)
- [The bytes and CPU time of the log and its compaction](log-bytes.md)
- [Storage on a saturated machine](storage-at-saturation.md)
- [Repairing a damaged log](log-repair.md)
- [Why p99 grew within a run: the disk's write bandwidth](write-bandwidth.md)
- [The tail at the peak: steal time and a congested disk](disk-congestion.md)
- [Snapshots and state transfer](snapshots.md)
- [Incremental checkpoints and cold files](checkpoints.md)
- [A compact archive behind a short log](archive.md)
- [The archive index](archive-index.md)
- [History in object storage](object-storage.md)
- [Statements for a past time](statements.md)

## Clients

- [The SDK: batching, repeats and outcomes](sdk.md)
- [Public packages without internal types](public-api.md)
- [The CPU time of clients and of the gateway](client-cost.md)
- [Keeping a client's view of the network current](client-freshness.md)
- [Clients and auditors at 300,000 transfers/s](clients-at-high-rates.md)
- [Locks and freezes in the SDK and the commands](terms-in-clients.md)
- [Addresses, sellers and separately signed redemptions](addresses-and-sellers.md)
- [History, holdings and the gateway](queries-and-gateway.md)
- [The query budget and shared feeds](query-budget-and-feeds.md)
- [Taints, disputes and references in the feed](feed-alerts.md)
- [Lists in parts, with a cursor that any gateway can resume](list-cursors.md)
- [The gateway's store and the batch](gateway-store-and-batch.md)
- [The cost of a gateway's request, and of the other interfaces](gateway-cost.md)
- [A gateway's memory limit](gateway-memory.md)
- [A damaged table stopped the order store](order-store-generations.md)
- [A console that stays current, and legible labels](console.md)
- [Repeating an import](import.md)
- [Normalized warrant numbers](warrant-numbers.md)
- [Many small clients](many-clients.md)

## Tests and independent checks

- [The simulator](simulator.md)
- [Simulating the commit protocol](commit-protocol-simulation.md)
- [Faults at each protocol step, on real processes](step-faults.md)
- [Checking client histories without the ledger's logic](history-checker.md)
- [One test kit, and benchmark scenarios](test-kit.md)
- [Parallel CI](parallel-ci.md)
- [Fault tests that changed after b3ceb6e](changed-fault-tests.md)
- [Review of the documented caveats](caveats.md)
- [The lost data and wrong answers under rules version 4](known-issues-under-v4.md)
- [Review of the arguments that no fix is possible](review-of-impossibility-arguments.md)
- [Independent check of accounts and of the search by home](independent-check-accounts-and-search.md)
- [Independent check of cash and statements](independent-check-cash.md)
- [Independent check of the changes that cut the protocol's cost](independent-check-cost.md)
- [Independent check of the fixes for containers, name servers and proxies](independent-check-deployments.md)
- [The independent check of the cheaper leader](independent-check-leader-cost.md)
- [Independent check of object storage](independent-check-object-storage.md)
- [Independent check of old IDs, the auditors' feeds and the archive](independent-check-old-ids.md)
- [The independent check of locks, freezes and indivisible lots](independent-check-terms.md)
- [The independent check of rules version 4](independent-check-v4.md)
- [The independent check of the window and the partitions](independent-check-window.md)
- [The independent check](independent-check.md)
- [Checks of the final code](final-checks.md)

# B115: the manual contradicted itself (partly fixed)

**Found by** a review of the promises, which listed 14 places.

**Fixed in the code:** a key names one order, and the gateway stores a proof before it answers `SAVED`.

**Fixed in the text,** where a summary omitted a rule of the protocol: what a late claim can supply, that a reclaim creates a new label, the 5 s in
which a client notices an outage, the versions after a refusal, when `fast` orders and splits wait, deliveries past a limit, the rollback to
`b3ceb6e`, and the dispute delay per input. None of these has a test of its own.

A second check found five places that still disagreed, and each now names its exception: the operator's commands that undo orders, the deadline,
the gateway's 5 s, warrant numbers of `b3ceb6e`, and paused channels.

**Open,** because the code keeps the weaker statement:

- `order status` warns and exits with 0 if neither the profile nor the sources supply the proof. A [failed write](new-saved-without-stored-proof.md) is fixed.
- The authority can settle an undecided order after its deadline.
- Duplicates of a warrant number from `b3ceb6e` remain, and `--accept-gaps` allows new ones.
- The losses of [B86](b086-reverted-and-adopted-directories.md).
- A liar can delay the dispute of an invented receipt by 5 minutes per input, not 5 minutes in all.

**Weaker than the manual of `9fe2ba7`,** apart from availability. The code keeps only the present statement:

- A ledger that still runs `b3ceb6e` a week after another's upgrade can take an honest one for faulty ([B49](b049-unannounced-forger.md)).
- An upgrade can change a policy ([B89](b089-upgraded-default-policy.md)).
- A network of one ledger does not confirm its clocks ([B108](b108-first-start-with-clocks-ahead.md)). Nor did the code of `9fe2ba7`.
- `adopt --skip-replica` and `confirm-first-start` let an operator proceed without one peer's answer.

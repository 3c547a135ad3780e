# B115: the manual contradicted itself (partly fixed)

**Found by** a review of the promises, which listed 14 places.

**Fixed in the code:** a key names one order, and the gateway stores a proof before it answers `SAVED`.

**Fixed in the text,** where a summary omitted a rule of the protocol: what a late claim can supply, that a reclaim creates a new label, the 5 s in
which a client notices an outage, the versions after a refusal, when `fast` orders and splits wait, deliveries past a limit, the rollback to
`b3ceb6e`, and the dispute delay per input. None of these has a test of its own.

**Open,** because the code keeps the weaker statement:

- A command that cannot store its proof warns and exits with 0. The manual now says so in both places.
- The authority can settle an undecided order after its deadline.
- Duplicates of a warrant number from `b3ceb6e` remain, and `--accept-gaps` allows new ones.
- The losses of [B86](b086-reverted-and-adopted-directories.md).

# A replica's memory

## Shedding for lack of memory

An owner could split a receipt into milligrams until the issuer's [quota](caveats.md#the-memory-quota) stopped all of that issuer's messages, or until a replica was killed.
Ledgers now [shed the orders that add receipts](../docs/limits.md#memory-for-receipts) before that. These were rejected by argument:

- Shedding only at the ledger that is short, as for the disk. The sources admit an order and its destination executes it, so the owner would split from another ledger.
- Shedding only splits. The owner would split elsewhere, and transfer the parts.
- One flag per ledger instead of a set of issuers. A dishonest issuer that has used up its quota would stop the receipts of all others.
- Shedding every split for an issuer that says it is full. A dishonest one could then keep its share merged with honest ones forever.
- A refusal at execution. Replicas have different amounts of memory, so the limit would have to be replicated state that an operator maintains.
- The size of all tables as the measure. It includes records on disk, so an old ledger would shed forever.

The figure of 64 bytes per registered digest is an estimate. On a shared machine, each replica still assumes that it has all of the memory, unless it has a cgroup.

# A damaged table stopped the order store

**Problem.** Pebble cannot compact a table of level 0 that has a damaged block. Level 0 then grows until it stops all writes, also after a restart. The damaged keys must keep failing:
a key that looks unbound acts a second time.

| Option | Result |
|---|---|
| Never stop writes | Each flush adds a sublevel that every new key must search, without a bound. |
| Excise the damaged range, and refuse its keys | The range between two readable keys also holds future keys, which the table's Bloom filter now lets pass. A damaged index block makes the range the whole table. |
| Copy all readable entries to a new database | The same, and it takes as long as the store is large. |
| Freeze the database, and write to a new one (chosen) | It takes milliseconds and works for any damage at any level. A read that misses searches one more database. |

The first three were rejected by reasoning. The frozen database's commit marker gets a flag, so the loss of the next generation is noticed, and an earlier release refuses the store
instead of ignoring its newer keys. Pebble's write stall at level 0 moved from 12 to 1,000 sublevels, so that a store that is already stalled can open and be frozen.

The callback for background errors slept under Pebble's mutex, to slow its retries on a full disk. The delay is now in the creation of a table, which runs without that mutex.

**Cost.** `gateway prune` frees a frozen database only as a whole, so its keys stay bound for longer.

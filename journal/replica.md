# How the replica joins its parts

These choices were made from cost estimates before the code existed. Only those with a figure from a run were measured.

| Problem | Options | Choice |
|---|---|---|
| Encoding between replicas | Protobuf, as the starting design had it (49 ns to decode 200 bytes in the prototype), or the canonical encoding (10 ns) | Canonical. Hashed and signed values need it anyway, so protobuf would have been a second encoder for each type. Protobuf remains the clients' envelope. |
| What the log holds | Inputs, events and outgoing messages (estimated 2.8 KB per transfer over the three roles), or inputs and events only (1,092 bytes measured) | Inputs and events. Replay regenerates messages, and the resolver and auditors need only statements that an honest ledger *received*. |
| Where certificates and request signatures are checked | In execution, or before a follower prepares | Before the prepare. Other ledgers' key epochs can then be local knowledge, and replay and catch-up skip the checks. |
| Reads while a block is executed but not committed | A second, committed view of every table, or waiting | Waiting. A read has to wait for the replica's last vote anyway. |
| Syncing the log | A writer thread, or in the event loop | In the loop. One block is in flight, so there is little to overlap, and a hand-off costs two wake-ups. |
| Trusting a snapshot | A digest inside a later block, or two replicas that vouch for it | Two replicas, of which one is honest. A rebuilt replica beside a liar has only two honest peers. |
| Effects | Returned lists, or small interfaces (`Host`, `Store`) | Interfaces, with storage synchronous over a file-system interface, so that the simulator also runs the production log. |

## Expired orders

A client may conclude `REFUSED` from three replicas that have no record of an order, so the search of the archive must be
complete. The first plan searched back one hour from the deadline, the longest lifetime. That is unsound: the destination
checks the lifetime against the *sender's* clock, so a destination whose own clock is a day behind settles outside that window.
A destination now refuses a deadline more than two hours ahead of its own time, and the search covers two hours.

Two defects in this path appeared only with a retention size:

- One simulator seed in 20,000 pruned a refusal but kept a later export to the ledger itself. The watch then never ended.
- The first long fault run pruned the archive to less than two hours. An order that expired while its source was down then had
  no final answer, although it was seconds old. [sdk.md](sdk.md) has the fix.

## Back-pressure

The memory budget stops a flood at the ledger that receives it. With 80,000/s offered, though, the bottleneck was the busiest
*destination*: 39 sources accepted orders for it without limit, and latency grew to 22 s. A source now gives heavy clients a
retryable error while its oldest unacknowledged batch to that destination is over 2 s old and the destination is still making
progress. Its gain was not measured alone.

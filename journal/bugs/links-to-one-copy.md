# Links name a copy by its variant

**Problem.** A forgery opened as the real receipt from Exposure and from its order, and a tainted copy did from History. The earlier fix put a slot key in the link, but only a read
returns one. Its browser test edited the gateway's answers, so it could not notice that no exposure row ever had a slot key.

| Option | Result |
|---|---|
| Add the slot key to every row | Done for the exposure, whose API promised it. It cannot serve links: an event has none, the second record may arrive after the row was drawn, and a slot is valid at one ledger only. |
| Read each row's slot when the page is built | Rejected on paper: one more read per row, with the same two gaps. |
| Put the ledger and the variant (first issuer and a checksum of kind and backing) in the link | Chosen. Every state has one, and it stays the same when the copy moves. The gateway turns it into the slot. |

Two copies of a double spend have one variant, so the ledger tells them apart. A link from a history therefore starts at the ID's last record in that history: from an earlier one, the
dishonest ledger's tombstone points to the other copy. That needed the history to contain one copy only. It had the other's sales whenever that copy returned to a ledger on the common
trail. The filter for retired ledgers now also splits the trail at a version that two settlements consume.

If the named copy has no record any more, the page shows the result of a search and says that it is other metal.

**Left.** A forgery that names the real first issuer and has a colliding 23-bit checksum is one variant to the ledgers too. The link to an invented input of a merge has no variant. A history cannot
separate two copies if it lacks one of the two settlements.

**Tests.** `webtest/copies.test.js`, with the lie `shared_ids` on real ledgers, and `TestHistoryOfADoubleSpendFollowsOneCopy`.

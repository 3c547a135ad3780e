# Review of the documented caveats

Each warning, limit and safety option in the docs was reread, with one question: does it hide a wrong result, a data loss or a leak under
default settings? Several defects were not in the caveats themselves, and appeared only when the documented steps were run.

## Fixed

| Caveat or step | What it hid |
|---|---|
| `holdings` "lists only the higher version" | A planted fake hid the real receipt. |
| In `exposure`, an `OUTGOING` receipt "may already have settled" | A merge was counted twice. A liar could also hide receipts from it and from `reconcile`. |
| A faulty controller "can deny its taint in `Read` and `holdings`" | The SDK now adds the taint that other ledgers prove. |
| The history of an `OUTGOING` receipt "ends at the export" | It now follows the export, or names the unavailable ledger. |
| An auditor can miss a version "64 or more behind" | It now tracks every version. |
| An auditor's suspect queue is bounded, and it compares only exported versions | An issuer could hide a double spend with a flood, or with a version that the receipt had not reached. Double exports now have their own queue, and a scan finds IDs that are live twice. |
| A response batch has a byte limit | Empty entries let one lying replica make a client allocate gigabytes. The entries now have a limit too. |
| Slow links cause view changes | A block that needed over 5 s never committed, and each leader built it again. Blocks now shrink. |
| Replace the key file, "then restart it" | They overwrote the old key while the ledger could still need it. They now wait for `/ready`. |
| A late first start "counts as a lost disk" | One lost disk then halted the ledger. |
| "Back up `keys/`" | With an old manifest, `manifest publish` reported a revocation that had no effect. |
| An idempotency key acts once "also after a crash" | A retry could send an order before its file was durable. No test covers this fix, because the gateway has no simulated disk. |
| File modes | Proof files, evidence files and `overflow/` were readable by all local users. |
| The gateway keeps "16 holdings lists" | Their size had no limit. |
| `--to-owner`, "default: unchanged" | An unset shell variable selected the default, and the sale was `SAVED`. |
| The steps to replace a replica's key | Run as root, they left a key that the service could not read. |
| The steps to create a network | They omitted the auditors, without which an issuer's double spend goes unnoticed. |
| "While the controller is down, `show` can return the fake" | It also did so while all ledgers answered, if the real receipt was in transit, moving, disputed or endorsable. See [the search](sdk.md#a-planted-record). |
| "`Read` and `holdings` return its claim" of taint | A caller could not tell. They now return `ErrTaintUnverified` with their results. |
| "Earlier events may be missing" from a history | Without any retention size, one liar and one wiped replica could empty a history that two replicas had. See [pruned archives](queries-and-gateway.md#pruned-archives). |
| `to_owner` over HTTP | An empty string still selected the default, and the sale was `SAVED`. |
| `bench run` issues receipts, "so use a devnet" | In a real operator's profile it issued receipts without metal, which nobody could redeem. It now needs a devnet or every operator's key. |

## Wrongly kept

The first review kept these, because each needed a dishonest ledger or "more than one faulty replica". That was the wrong test: an operator
who restores four backups is not faulty, and a label that names the liar does not return the buyer's money.

| Caveat | Fix |
|---|---|
| `fast` mode can save two copies | `require_confirmed` is the [default](policy.md). |
| A ledger restored from old disks can fork | A directory must be [proven](old-disks.md). |
| Replicas that are created again start a new chain | That now needs `--new-ledger`. |
| Three wrong clocks expire all orders | A clock that jumped across a restart needs a confirmation. |
| An issuer's copy that is split or keeps moving raises no alarm | Auditors [challenge](challenges.md) the exporter. |
| History that only one replica has is not copied | Replacing disks in turn, as documented, led to that state. `/ready` now waits for the history. |

The second review read every page again, and ran the operator's and the back office's commands from a release archive. One procedure failed:
the steps for a lost machine omitted `manifest install`. The sections from "Unavoidable" on are its result.

## Checked and kept

| Caveat | Verdict |
|---|---|
| Keys and backups are unencrypted | Files have mode 0600, and created directories 0700. A backup has no key. |
| Idempotency keys never expire | Expiry would let a key act twice. A full disk fails the request before it is sent. |
| Gateway TLS | It had never been run. It works, and has a test. |
| The systemd unit | `systemd-analyze verify` passes, and its command ran as an unprivileged user with a read-only configuration. It has not run under systemd. |
| Pruned history, `PENDING`, `cursor_expired`, incomplete lists | The answer says so. Nothing is pruned by default. |
| A proof file can omit its controller's taint | An offline check cannot know later evidence. `proof verify` says so, and `proof export` refuses such a proof. |
| A dishonest controller can list an honest ledger in `tainted_by` | It can only make its own receipts look worse. No ledger acts on that claim. |
| `show` omits the attributes while the issuer is down | They are descriptive text, and no other field depends on them. |
| History that only one replica has is not copied or returned | That replica may be the liar. It needs several disks lost at once, and the answer says that it is pruned. |
| Monitoring has no authentication | It is off by default and shows no receipts. |
| `--allow-tainted`, `--round-down`, `--skip-comparison`, `--yes` | The default is the safe choice. |
| The destination does not check owner signatures | Only a dishonest source sends such an export. The label names it, and no honest issuer confirms it. |
| A lying leader can keep rules version 0 | That version can dispute a real receipt during a backlog. The issuer's `Confirm` clears it. |
| Transfer latency excludes the wait for the receipt's previous operation | `max_schedule_lag_ms` reports that wait. |
| A devnet plan copies all keys to every host | They are the keys of a test network. |

## Unavoidable

Each of these is a wrong answer or a loss under default settings. In each, the honest parties see exactly what they would see in a harmless run,
so a protocol that prevents it must also block that run.

- **An issuer without metal, and a controller that withholds or steals.** The first sends the messages of an issuer with metal. The second cannot be
  told from a ledger that is down. Both stay in the label, and a retirement returns what a controller holds.
- **A dishonest ledger omits a colluder from a label, or both settles and returns an order.** [forgeries.md](forgeries.md#three-lies-under-require_confirmed) has the argument.
- **Two or more machines are reverted to images, with their marks.** Every byte that they can read equals that of an ordinary restart at the earlier time.
  Only another party can know better, and waiting for all of them would stop a ledger whenever any other is down. A hardware counter would
  detect it, and is not portable.
- **`--new-ledger` on three replicas of an existing ledger, or `replica adopt` with a false height.** The operator asserts the one fact that no disk has any more.
- **A retirement undoes an order that only the destroyed ledger knew to be saved.** The issuers hold the same messages whether it settled or refused.
  The buyer's proof is the only other record, and is accepted as a claim.
- **A client misses a taint while every ledger with the evidence is unreachable.** That equals an outage without evidence. A read that waited for
  all ledgers would break the isolation promise. For the same reason, a search during an outage can return a false record; it is marked as unverified.
- **An offline proof omits a later taint.** It states its time.
- **An import whose last cell, an attribute, is cut off.** The bytes equal those of a complete file without a final line break. No quantity, kind or owner is affected.

## Open

A protocol or a client could avoid these, and none does yet.

- Whoever knows a receipt's ID can read it, so a seller sees all later owners' keys and follows the receipt through splits and merges. A buyer must be able to
  check a receipt before owning it, so closing this needs read permissions that the owner signs.
- Only the gateway saves the proof of a trade by itself. A buyer who uses the command line or the SDK, and has not saved it, has no claim if the destination is
  destroyed before it tells the issuers. A retirement can then also half-apply an order with several issuers, unless it was in `confirmed` mode.
- A liar evades a challenge by saying that it has pruned the blocks or cannot read them in time. The auditors raise an alert, but the copies are not marked until the authority acts.
  [challenges.md](challenges.md#pruning) has a design.
- An order's outputs have only the taint that the client knows, without a mark that it is unverified. An order that is built from an unverified search has no mark either.
- Damage to the last synced block, together with a power loss within a second of that sync, looks like a torn tail. That replica then counts as the one liar.
  A second sync per block would close it.
- Ledgers that release `b3ceb6e` created keep `require_confirmed` off until their operators set it.
- A dishonest ledger's messages have no quota until it is proven or declared faulty, and a restart resets that quota. Its own invented receipts stay in memory.
- Operator, authority and owner keys cannot be replaced.

These cost only time:

- Reads of a ledger that is down count against the SDK's `MaxInFlight` and the gateway's request limit until they time out.
- A locked block cannot shrink, so links that need over 8 s for it halt the ledger until they are faster.
- A dishonest ledger that answers slowly can make `exposure` run until its timeout. `--controller` can leave that ledger out.
- A retirement reads every archive, which would take days after months at the peak rate.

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

## Fixed after the second review

| Caveat | Fix |
|---|---|
| Only the gateway kept the proof of a trade | The command line syncs it before it prints `SAVED`, also in the buyer's `order status`. Two transfers took 0.12 s with it and with `b3ceb6e`'s command. |
| An order's outputs could hide a taint, and an unverified search left no mark | The command line and the gateway verify the taint as a read does, and mark both cases. In the SDK, `IsTaintVerified` is false until `VerifyTaint`. |
| An issuer could fill another ledger's memory | It may take [as much as stays free](#the-memory-quota). |
| A restart reset a faulty ledger's quota | The used bytes are replicated state. |
| Every reader of an `OUTGOING` receipt got its order's ID | That ID opens the order's reference and its whole basket, which is why a history omits it. Participants' reads and all certified reads now omit it too. |
| Operator and authority keys were permanent | [key-changes.md](key-changes.md) |
| A history ended at a merge or split that a retired ledger had saved | The issuers' indexes already led to those statements. |

The first test of `reclaimed` events found another defect: a gateway that had just started could answer a feed with `ledger_retired`. It now learns the retirements before it listens.

### The memory quota

Invented receipts equal real ones, so the quota can depend only on what they cost. These were rejected by argument:

- A rate limit for every channel. One that the busiest honest ledger never reaches lets a liar fill the memory within hours.
- A fixed number of receipts per issuer. It needs a counter on the path of every transfer, and no number fits all machines.
- A limit per sender. Colluders, or honest ledgers, can forward the receipts. By default each needs its issuer's confirmation, so the issuer's channel is the one to stop.
- Moving receipts to disk. Scans and holdings skip spilled records.

A replica instead samples 1,024 receipts once a second, and only when its state nears half of its memory. An issuer whose receipts take more than stays free counts as down.
One liar gets half of the free memory, and each colluder half of the rest. Nothing is stored, so a restart changes nothing.

### Why a seller still sees later owners

`show ID` must print the owner, and a buyer runs it before owning the receipt, with only the ID and a participant's certificate. `order create` for a swap needs the other side's
state in the same way. A transfer keeps the ID. So a former owner can send exactly the bytes that a prospective buyer sends, and must get the same answer. Denying former owners
does not help, because a certificate is not tied to owner keys. Polling then yields every later owner, so removing them from `history` would only hide them from those who did not poll,
and would take the provenance from buyers.

A read permission that the owner signs, or a new ID with each sale, would close it. Both break `show ID` and programs that keep an ID, so it stays in the list below.
What a seller learns is a key. With a new key for each purchase, that names nobody.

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
- **`--new-ledger` on all four replicas of an existing ledger, or `replica adopt` with a false height.** The operator asserts the one fact that no disk has any more.
- **A retirement undoes an order that only the destroyed ledger knew to be saved.** The issuers hold the same messages whether it settled or refused.
  The buyer's proof is the only other record, and is accepted as a claim.
- **A client misses a taint while every ledger with the evidence is unreachable.** That equals an outage without evidence. A read that waited for
  all ledgers would break the isolation promise. For the same reason, a search during an outage can return a false record; it is marked as unverified.
- **The disk zeroes or cuts off part of the last sync, and the power fails within a second.** Every byte equals that of a sync that the power loss interrupted.
  Other damage to it is now detected. [log-sync.md](log-sync.md#damage-to-the-last-sync) has the argument.
- **An offline proof omits a later taint.** It states its time.
- **An import whose last cell, an attribute, is cut off.** The bytes equal those of a complete file without a final line break. No quantity, kind or owner is affected.

## Open

A protocol or a client could avoid these, and none does yet.

- A liar evades a challenge by saying that it has pruned the blocks or cannot read them in time. The auditors raise an alert, but the copies are not marked until the authority acts.
  [No challenge can avoid that](challenges.md#pruning) without disputing honest ledgers. A new form of `Export` could, once no ledger runs `b3ceb6e`.
- A seller sees all later owners' keys. It is [unavoidable with the present commands](#why-a-seller-still-sees-later-owners), but not with others.
- Ledgers that release `b3ceb6e` created keep `require_confirmed` off, because an upgrade must not change a policy. `status`, an alert and an upgrade step give the command.
- A program that calls neither `SaveTradeProof` nor `EncodeTradeProof` has no claim after a retirement. A sync in `Submit` would limit its rate.
- An order file, and a later `order status`, do not say that the search for the inputs was unverified. Only the command that searched does.
- A ledger that is not yet faulty can fill other ledgers' disks as fast as a busy honest one, until they admit no new orders. It can also fill the memory of a ledger
  without `require_confirmed` through a colluder.
- An owner can split a receipt into milligrams until a ledger [sheds all orders that add receipts](memory.md#shedding-for-lack-of-memory) of that issuer, other owners' too.
  Nothing makes that owner merge them; the authority can only revoke the certificate.
- A lost operator or authority key cannot be replaced.

These cost only time:

- Reads of a ledger that is down count against the SDK's `MaxInFlight` and the gateway's request limit until they time out.
- A locked block cannot shrink, so links that need over 8 s for it halt the ledger until they are faster.
- A dishonest ledger that answers slowly can make `exposure` run until its timeout. `--controller` can leave that ledger out.
- A retirement reads every archive, which would take days after months at the peak rate. Neither the index nor the registry can replace that today: the index has
  receipt IDs and no digests, and a registry entry is a digest without its holder, ID or height. Five more bytes per entry, for the holder and the height, would name the blocks
  to read. That changes the issuer's path of every transfer, and entries from before the change would still need one full scan.

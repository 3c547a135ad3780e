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

## Checked and kept

| Caveat | Verdict |
|---|---|
| Keys and backups are unencrypted | Files have mode 0600, and created directories 0700. A backup has no key. |
| Idempotency keys never expire | Expiry would let a key act twice. A full disk fails the request before it is sent. |
| Gateway TLS | It had never been run. It works, and has a test. |
| The systemd unit | `systemd-analyze verify` passes, and its command ran as an unprivileged user with a read-only configuration. It has not run under systemd. |
| `fast` mode can save two copies | It needs a dishonest source, and both labels name it. |
| A ledger restored from old disks can fork; a recreated disk can sign twice; three wrong clocks expire all orders | Each needs more than one faulty replica. |
| Pruned history, `PENDING`, `cursor_expired`, incomplete lists | The answer says so. Nothing is pruned by default. |
| A proof file can omit its controller's taint | An offline check cannot know later evidence. `proof verify` says so, and `proof export` refuses such a proof. |
| A dishonest controller can list an honest ledger in `tainted_by` | It can only make its own receipts look worse. No ledger acts on that claim. |
| `show` omits the attributes while the issuer is down | They are descriptive text, and no other field depends on them. |
| History that only one replica has is not copied or returned | That replica may be the liar. It needs two lost disks, and the answer says that it is pruned. |
| Monitoring has no authentication | It is off by default and shows no receipts. |
| `--allow-tainted`, `--round-down`, `--skip-comparison`, `--yes` | The default is the safe choice. |
| The destination does not check owner signatures | Only a dishonest source sends such an export. The label names it, and no honest issuer confirms it. |
| A lying leader can keep rules version 0 | That version can dispute a real receipt during a backlog. The issuer's `Confirm` clears it. |
| Transfer latency excludes the wait for the receipt's previous operation | `max_schedule_lag_ms` reports that wait. |
| A devnet plan copies all keys to every host | They are the keys of a test network. |

## Open

- A dishonest ledger's messages have no quota until it is proven or declared faulty. A restart resets that quota.
- While a receipt's controller is down, a search can still select a planted record if no answering ledger contradicts it, for example because
  the receipt never left that controller. `show`, `history` and the SDK mark the result as unverified. An order built from it has no such mark, but its label names the liar.
- An order's outputs have only the taint that the client knows. A client that never reads has asked only the order's ledgers.
- Calls to a ledger that is down count against the SDK's `MaxInFlight` and the gateway's 4,096 requests until they time out.
- A copy that is split, merged or redeemed before an auditor's scan reaches it, or that never stops moving, may raise no alarm. `reconcile` counts it.
- Three replicas that are created again without `--rejoin`, and cannot reach the fourth, start a new chain although nobody lies. A new directory cannot tell that from a first start.
- A locked block cannot shrink, so links that need over 8 s for it halt the ledger until they are faster.
- A dishonest ledger that answers slowly can make `exposure` run until its timeout. `--controller` can leave that ledger out.
- Operator and authority keys cannot be replaced.

# Independent check of accounts and of the search by home

The checker wrote none of [accounts](accounts.md) or [homes](receipt-homes.md). It read the changes, and used a devnet of 16 ledgers with four participants' profiles, a gateway with five limited tokens,
a signer made of `openssl`, and a network of three ledgers that release `877c948` had created. The host was busy, so times are rough.

## Accounts and remote keys

| Promise | Attempts | Result |
|---|---|---|
| Nothing moves below the threshold | Transfer, fast transfer, split, merge, lock, unlock, redemption, cancellation, migration and a trade file, with one member of two. Order files with one member twice, a lowered threshold, a member's signature as a single one, and approvals copied to the cancellation. | Kept |
| Ledgers enforce it, and no signature frames an honest one | Nine invalid signatures through an honest and a dishonest controller, followed by its retirement. That test fails if issuers skip accounts. | Kept |
| A freeze and a retirement keep the account | `freeze --owner`, and a reclaim from a killed ledger | Kept |
| Only members list; tokens keep their limits | Tokens of one member, two members, the account and a stranger, also replaying a trade's ID | Kept |
| A refusal names who must sign | All of the above | Kept. A file without the definition names only the account. |
| A failing signer loses nothing | Exit code 3, a wrong signature, a hang | Kept |
| A remote key runs only the intended command | | **Broken twice, and fixed** |

Found and fixed, each with a test that failed first:

- `key add-remote bob KEY -- sh sign.sh` made only `sh` absolute. `tessera holdings` in another directory then ran that directory's `sign.sh`. The command now runs in the profile directory.
  Storing the directory of `add-remote` was rejected, because it can be deleted or shared.
- A `.remote` file was run whoever could write it. It must now belong to the user or root, and be writable only by its owner. The test covers the mode; the owner needs a second user.
- A timeout killed a script but not its children, so a hung module left one process per request, beyond the limit of 16. The command now has a session of its own, and so no terminal.
- The curve check had been relaxed for accounts everywhere. `certificate issue` certified an account's key, and a manifest accepted one as an operator or the authority, for which nobody can sign.
- An error listed an account's members to a token that may not read its definition.

What a clearing house will miss:

- All members must sign within one hour, the longest deadline, and one after another. Separately signed copies cannot be combined. The manual now says both.
- `order create` has no merge, so an account that keeps fewer than M keys in each profile, as the manual advises, cannot merge. The manual now says so.
- A trade file needs M keys at the gateway, so four eyes on a prompt date means a remote signer that sees only digests.
- A member without the definition gets `permission denied` from a replica, or `no available key is a signer`. Neither mentions `account import`.
- Errors name members by address, also where the profile has names for them.

## Search and taint

| Case | `show` |
|---|---|
| Transferred, merged, split and fast-moved receipts, with 4 unrelated ledgers paused, or a reclaimed one's replacement with 3 killed | Verified in 0.2 to 0.5 s. It names those of them that are in its panel. |
| All 14 unrelated ledgers paused | Verified in 0.5 s |
| The home paused | Both marks, after 3 s |
| The second issuer paused | `taint_unverified`, after 1.6 s |
| The controller paused | An error at the timeout |
| A retired issuer | Found, and tainted |
| An old ID in an upgraded network, with an unrelated ledger killed | Found, but `UNVERIFIED`. **An unrelated outage still stops its buyer,** as the upgrade guide says. A split's output passes. |

Found and fixed, each with a test that failed first:

- **A forgery passed if all ledgers answered.** A controller could show a changed owner, an unregistered version or a spent receipt as `ACTIVE, confirmed`. The home disagreed, the search fell back to all ledgers, and that search
  asked the home only if a ledger was down. The existing test had one down. `FindReceipts` now marks a confirmed record that the home does not register within 1.3 s. The wait is needed because
  a record is confirmed at its reservation, before its registration. `LocateReceipts` does not wait, since issuers check the order that follows. An upgraded network still lacks the check.
  These forgeries were scripted in the SDK's fake replicas, not on processes.
- **A label's ledger that answered 0.3 s after the others made the taint unverified,** if it was in the panel: 1 of 5 searches with an issuer that was paused for 0.7 s. It now has the label's 1.5 s.
- **Evidence at a ledger that was cut off from the others reached nobody else** in 120 s, although the auditors were connected to it. They now forward what any ledger reports, which took 117 ms in one run with four ledgers.

**The promise that evidence of any reachable ledger shows within 2 s is still not kept in one case:** over ten ledgers, and a witness outside the label and the panel that reaches neither
another ledger nor an auditor. Closing it takes a connection from each client to each ledger. It has an expected failure and an entry in the known issues.

## Under faults

`promisecheck -ledgers 4 -seconds 45 -rate 100 -receipts 5000 -seed 11 -double-spend` passed before these fixes, with 12 faults, a retirement, 21,921 calls and 83 checks of the threshold, and again after them.
It now accepts `controller_unverified` without an unavailable ledger on a confirmed, active record, because a partition can delay a registration.

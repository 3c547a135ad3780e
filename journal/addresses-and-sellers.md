# Addresses, sellers and separately signed redemptions

## The problem

On a devnet of b3ceb6e, `transfer --to-owner` with 64 zeros was SAVED. Two `POST /transfer` calls that sold one receipt to Bob and to
Carol were both SAVED. `echo n | tessera order sign` signed. `redeem` needed two parties' private keys in one profile. The tests had
missed much of this because a devnet's profile holds every key. `TestSeparateProfiles` now builds its network as `docs/operations.md` does.

## Addresses

| Option | Result |
|---|---|
| Check only that a hexadecimal key is on the curve | About half of all 32-byte strings are, so half of the typing errors pass. |
| Also check the prime-order subgroup | One in 16 still passes, and it costs a scalar multiplication. Not built. |
| Base58Check | Detection is only probabilistic, and letter case matters. Not built. |
| Bech32m | Detects any four wrong characters. 66 characters, so it is neither a name (at most 48) nor hexadecimal (64). Chosen. |

`go test ./receipt -bench Address`, on a loaded 8-core machine: 0.9 µs to format, 1.4 µs to parse, 4.8 µs to validate a key. A builder
validates each distinct recipient once. With `owner_address`, `holdings --json` of 50,000 receipts took 0.46, 0.38 and 0.35 s, alternating
with 0.35, 0.32 and 0.28 s at b3ceb6e. Encoding in the console instead would save that, but needs a second implementation and helps no other HTTP client.

The library is btcsuite's `btcutil/bech32`; its successor module `address/v2` needs a newer Go than ours. Its source showed two hazards.
`Decode` accepts both checksum variants, so we call `DecodeGeneric` and require Bech32m. Its checksum error prints the checksum that would
match, with which a user could make a mistyped address valid, so we do not pass it on.

An address does not name a network, because `key create` works before a profile has a manifest.

Key checks are not in `Manifest.Validate`. Replicas run that during execution and on stored manifests, and a ledger's keys are permanent, so
a network with one mistyped replica key would no longer open. The commands that create, extend and install a manifest check the keys that it adds.

`BuildIssue` and `BuildRedeem` return no error, and a new result would break every caller. They store the error in the request, and `Submit` returns it.

## Sellers

The ledger was right to save both sales: each had a valid owner's signature. The wallet had chosen the signer from the state that it read.
So the fix is in the client and needs no rules version. The order names the digest of the state that was compared with `from_owner`, so no
change can slip between the check and the commit.

The wallet requires the seller by default and the command line opts out, since `transfer --to-owner` on a profile with several keys is its
documented form. `orders/create` followed by `orders/sign` had the same fault: the second call picked whichever key owned the input. Creating signs
nothing, so there the requirement is `?key=` on the second call.

The new fields are `omitzero`, because an idempotency fingerprint hashes the operation's JSON. A transfer and a redemption that a b3ceb6e
gateway had stored returned their original order IDs when they were retried on the new one.

## Redemptions

The request already had two signatures on one ID, so only a file was missing. It reuses the commands and endpoints of a swap, under a format
name of its own, which an older client rejects. A ledger on b3ceb6e saved such a redemption.

# Replacing operator and authority keys

The [review of the caveats](caveats.md) found that both kinds of key were permanent. One leaked key could issue receipts, or certificates, for the
life of the network. The options below were compared by argument; only the last was built.

| Option | Why not |
|---|---|
| The authority edits `operator_key` | It could then act for every ledger, which the trust model excludes. |
| The ledger certifies the change in a block, as for replica keys | A thief of the old key could lock the operator out. Programs read the key from the manifest. It does nothing for the authority. |
| Each manifest is signed by the previous version's key | A client or an empty replica that skips a version cannot verify the next. |
| The manifest carries a chain of changes, each signed by the old key | Chosen. Gossip, clients and profiles already distribute manifests, and any earlier version verifies any later one. |

`authority_key` and `operator_key` hold the current keys, so programs that read them keep working. A manifest without changes keeps format 1 and its digest.

## Which key verifies a request

Signatures are checked before a vote, with the keyring, which replicas update at different times. Accepting only the keyring's current key
would make honest replicas refuse each other's blocks around the change. So that check accepts every key of the chain, and execution, which has the committed manifest,
drops a request that the current key has not signed. It verifies the signature again, because a replay verifies nothing beforehand. That costs a few single verifications
per operator request, some on the event loop, and only at a ledger whose key has changed. Orders are not affected. I did not measure it under a high rate of issuances.

## What the old authority key keeps

Ending it at once would lock out every client, the authority's own included. Keeping it would let a thief issue an auditor's certificate. Hence two stages.

A plain revocation would also have made earlier declarations unverifiable, so clients and newly admitted ledgers would have lost those taints. A declaration has no
time that a thief could not choose. The revocation therefore lists the ledgers whose declarations and retirements stay valid.

## Tried

`TestOperatorAndAuthorityKeysAreReplaced` runs the documented steps with separate profiles, then rebuilds a replica from an empty disk and retires a ledger with the new key.
By hand, on a devnet that `b3ceb6e` created: the command refused before the upgrade and worked after it. A `b3ceb6e` client with its old manifest still transferred a receipt;
with the new one it stops at `format_version`.

## Left

A lost key cannot be replaced. Three replicas and the authority could sign for a lost operator key, and the authority could register a recovery key in advance.
Until a change is published, the thief of the authority's key is as much the authority as its owner.

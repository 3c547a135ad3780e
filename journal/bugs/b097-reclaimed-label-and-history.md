# B97: a reclaimed receipt's label and history are inexact (open)

**Found by** a review of the documented limits.

**Label.** `removed` lists every other ledger, also those that never held the receipt. It omits none, and the ledgers to trust are exact. The issuer's state has only a digest, which
covers no label, so it could not check a shorter list from the authority. The first design had one, and omitted earlier controllers (`TestRetirementLabelNamesEarlierControllers`).
The retired ledger's own label is destroyed or untrusted. `history` shows the ledgers that did hold the receipt.

**History.** It lacks the retired ledger's events, and says so. Only that ledger had them. Merges and splits are taken from the issuers' archives. Transfers could be too,
with a new query, because most reach an issuer as an `Export` and a notice without the receipt's ID. That was not built.

**Tests.** `TestReclaimedLabelRemovesOnlyEarlierControllers` and `TestRetiredStepsIncludeTransfers` are expected to fail.

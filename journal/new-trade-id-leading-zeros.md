# A trade ran again after a spreadsheet had dropped the leading zeros of its `id`

**Found by** an independent test of trade files.

**Cause.** `0017` and `17` were two idempotency keys.

**Fix.** Before it signs a trade whose `id` is a number, the gateway looks for the same operation under the other paddings, up to 20 digits.
A different operation there is a reused key: a second test showed that the `reference` loses its zeros too.
Storing one spelling instead would have missed the keys of earlier releases. A file with both spellings is rejected.

That left two concurrent files, and a single request after a file. All paddings now share one lock in the store, and a key is bound only if
none of them has changed since it was read. A single request checks them too. It skips the bindings of other single requests, which the store
now marks, because no spreadsheet has touched either key.

**Cost.** Up to 38 more reads of the store for each new numeric key. Bindings of 9fe2ba7 have no mark, so they count as those of a file: a new
single request under another padding of one is a retry or a reused key.

**Tests.** `TestWithLedger/IDs_without_leading_zeros`, `TestWithLedger/padded_key_of_single_request`, `TestPaddingThatIsBoundDuringTheBuildIsReplayed`, `TestIDsThatDifferInLeadingZerosRejectTheFile`.

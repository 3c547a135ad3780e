# A trade ran again after a spreadsheet had dropped the leading zeros of its `id`

**Found by** an independent test of trade files.

**Cause.** `0017` and `17` were two idempotency keys.

**Fix.** Before it signs a trade whose `id` is a number, the gateway looks for the same operation under the other paddings, up to 20 digits.
A different operation there is a reused key: a second test showed that the `reference` loses its zeros too.
Storing one spelling instead would have missed the keys of earlier releases. A file with both spellings is rejected.

That left two concurrent files, and a single request after a file. All paddings now share one lock in the store, and a key is bound only if
none of them has changed since it was read. A single request checks them too. It considers only the bindings of files, which the store
now marks, because no spreadsheet has touched the keys of two single requests.

The store first marked those of single requests instead. An independent upgrade test showed that the single request `007` of 9fe2ba7 then
answered a new request `7` with `SAVED`, although nothing moved.

**Cost.** Up to 38 more reads of the store for each new numeric key. Bindings of 9fe2ba7 have no mark, and are the same bytes for a file and a single
request. A new single request under another padding of one is therefore a new operation, as in that release
(`TestSingleRequestReplaysOtherPaddingOfAnEarlierReleasesFile`, expected to fail). A new file still finds them.

**No fix is possible for that case.** Let 9fe2ba7 bind `007`, once from a file and once from a single request, and then send the same operation as the single request `7`.
The store, the signed order and the ledgers are equal in both runs, but the first needs a replay and the second a new order. A replay was the first version above, with its false `SAVED`.
A refusal rejects a key that 9fe2ba7 promised to be unused.

**Tests.** `TestKeyOfEarlierReleaseMatchesOtherPaddingsOnlyInFiles`, `TestWithLedger/IDs_without_leading_zeros`, `TestWithLedger/padded_key_of_single_request`, `TestPaddingThatIsBoundDuringTheBuildIsReplayed`, `TestIDsThatDifferInLeadingZerosRejectTheFile`.

# A trade ran again after a spreadsheet had dropped the leading zeros of its `id`

**Found by** an independent test of trade files.

**Cause.** `0017` and `17` were two idempotency keys.

**Fix.** Before it signs a trade whose `id` is a number, the gateway looks for the same operation under the other paddings, up to 20 digits.
A different operation there is a reused key: a second test showed that the `reference` loses its zeros too.
Storing one spelling instead would have missed the keys of earlier releases. A file with both spellings is rejected.

**Cost and limit.** Up to 19 more reads of the store for each new trade with a numeric `id`. Two files with different spellings that run at
the same moment can still both sign, and a single request checks no other padding.

**Tests.** `TestWithLedger/IDs_without_leading_zeros`, `TestIDsThatDifferInLeadingZerosRejectTheFile`.

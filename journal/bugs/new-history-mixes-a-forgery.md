# A history mixed a real receipt with a forgery of the same ID and version

**Found by** an independent test of the operator's tools.

**Symptom.** The history of a real `ACTIVE` receipt ended with the forgery's split. The history of that split's outputs began with the real warrant.

**Cause.** Events name their inputs by ID and version only, and the client's filter took such an input for both records at that ledger.

**Fix.** An order conserves kind and backing, so the client computes the input's asset from the outputs. An export follows its order's outcome. An export without one belongs to the record that is
neither `ACTIVE` nor spent by another order. A redemption, reclaim, dispute or endorsement must fit the issuers that it names.

**Tests.** `TestHistorySeparatesAForgeryOfTheSameVersion`, `TestHistoryOmitsTheDisputeOfAnotherIssuersForgery`.

**Left.** If the forgery also names the same issuer, those four events are the same bytes for both records, and appear in both histories. No filter of the events can separate them.
`TestHistoryOmitsTheDisputeOfAForgeryWithTheSameIssuer` is expected to fail. A merge in which several inputs have forgeries keeps each one that fits in its output; the exact sum is not searched.

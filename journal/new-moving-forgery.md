# An invented receipt that kept moving avoided its dispute

- **Found by** an independent test of the core.
- **Symptom.** At a fast destination, an invented receipt that was transferred every 20 ms was disputed after up to 56 s instead of 3.
- **Cause.** A `Dispute` applied only to the version that it named.
- **Fix.** From rules version 3, the `Dispute` of an order that settled here also marks a later version of that ID that still awaits the issuer.
- **Cost.** None known. The issuer's `Confirm` still clears the dispute.
- **Left.** By the code, a receipt that is split, or moves between fast destinations, as often can still outrun its `Dispute`s. It stays unconfirmed.
- **Test.** Ledger script `moving_forgery`.

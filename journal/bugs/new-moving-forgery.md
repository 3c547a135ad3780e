# An invented receipt that kept moving avoided its dispute

- **Found by** an independent test of the core.
- **Symptom.** At a fast destination, an invented receipt that was transferred every 20 ms was disputed after up to 56 s instead of 3.
- **Cause.** A `Dispute` applied only to the version that it named.
- **Fix.** From rules version 3, the `Dispute` of an order that settled here also marks a later version of that ID that still awaits the issuer.
- **Second fix.** A receipt that was split, or moved between fast destinations, still outran each `Dispute`. A ledger at which one comes too late now waits for that issuer's
  confirmations for 5 minutes. The forgery then stops there, and the next `Dispute`, about 3 s later, finds it.
- **Cost.** In those minutes, a fast destination is as slow as the default for that issuer's receipts [whose labels name the forger](new-missed-dispute-delays-real-receipts.md). The issuer's `Confirm` still clears the dispute.
- **Regression.** An independent test used one false `Dispute` to block `split --by-issuer`. That split no longer waits (script `false_dispute_blocks_no_split`).
- **Left.** Each fast destination that the forgery has not yet visited can add one round of 3 s. To wait before any dispute is what the default policy does.
  `TestDetectionLimits/forgery_moves_to_a_new_destination` is expected to fail.
- **Tests.** Ledger scripts `moving_forgery` and `forgery_in_transit`.

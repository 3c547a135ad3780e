# One token can delay or exclude a gateway's other tokens (open)

**Found by** a review of the limits per certificate.

**Symptom.** Beside 300 concurrent history requests, a read through the same gateway took 0.4 to 0.5 s instead of 0.04 s, on a busy machine. A token that holds
all read slots gives the others status 429.

**Cause.** All tokens share the gateway's slots and its certificate, and so its budgets at each replica. Invalid signatures do not count, because the gateway verifies them first.
By the code, signed order files with too late a deadline do use up the budget for invalid requests; that was not run.

**Not fixed.** No fix was built. A share of the slots would not divide the replicas' budgets; that needs a queue per token in the SDK. Gateways with separate certificates are independent.

**Test.** `TestOneTokenLeavesReadSlotsForOthers`, expected to fail.

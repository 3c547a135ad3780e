# One token can delay or exclude a gateway's other tokens (partly open)

**Found by** a review of the limits per certificate.

**Symptom.** Beside 300 concurrent history requests, a read through the same gateway took 0.4 to 0.5 s instead of 0.04 s, on a busy machine. A token that held
all read slots gave the others status 429.

**Cause.** All tokens share the gateway's slots and its certificate, and so its budgets at each replica. Invalid signatures do not count, because the gateway verifies them first.
By the code, signed order files with too late a deadline do use up the budget for invalid requests; that was not run.

**Fix of the exclusion.** The limits of reads, writes, feeds, trade files and body bytes have a reserve for tokens that hold little. It is additional, so a single token keeps
the documented limits. **Cost.** Up to a quarter more memory.

**Open.** The delay remains, and one token's listings can expire another's cursors. No fix was built. A queue per token in the SDK would order what is sent, but a replica sees only the certificate,
and charges one budget for all tokens. Dividing that needs the token in the protocol. Gateways with separate certificates are independent.

**Tests.** `TestOneTokenLeavesReadSlotsForOthers`, `TestReserveIsBoundedPerTokenAndInTotal`. `TestReadOvertakesSmallReadsOfAnotherCaller` is expected to fail.

# A dishonest issuer destroyed another issuer's metal at an honest ledger

**Found by** an independent test of the core. The fix of [B64](b064-former-controller-down.md) had introduced it.

**Symptom.** A merged receipt was `OUTGOING`. Its first issuer exported a higher version with only its own metal into the same slot, and confirmed it.
That replaced the record, so the refusal restored nothing, and the other issuer's metal was gone.

**Cause.** A successor needed only the confirmations of the issuers that it named itself.

**Fix.** It must name the issuers of the record that it replaces. An honest one of them confirms no forgery.

**Not changed.** The first issuer can still occupy that slot before the receipt arrives. It can block the receipt anyway by withholding its
confirmation, and `split --by-issuer` frees the other metal under a new ID.

**Test.** The ledger script `successor_omits_issuer`.

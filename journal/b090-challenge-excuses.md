# B90: an issuer escaped a challenge with an excuse

**Found by** a review of the journal and the docs. One replica's signed "pruned" closed any challenge, so the copies were never marked.

**Fix.** An auditor follows the first copy from holder to holder, and attaches a witness: a holder's certified event that shows that both copies exist.
Under rules version 3, an excuse extends such a challenge from 12 to 24 s, and only the arrival closes it.

**Rejected.** If excuses closed no challenge at all, any auditor could get every ledger that prunes disputed. No witness exists among honest ledgers,
so an excuse still closes a challenge without one. The `Export` that proves its last arrival (challenges.md) was not built.

**Cost.** If an earlier holder lies as a witness and the honest issuer has pruned the arrival, the issuer is disputed until that holder is faulty.
challenges.md shows that nobody else can tell this run from the issuer's lie.

**Not fixed.** A liar can still show an arrival from a colluder or of another variant, or invent one in its feed to the auditors.

**Tests.** `TestExcuseOnlyExtendsAChallengeWithAWitness`, `TestOnlyASecondCopyIsAWitness`.

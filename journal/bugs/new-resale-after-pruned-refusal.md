# A retirement undid the resale of a receipt that the retired ledger had refused

**Found by** an independent test of the retirement planner. The issuer was down, the resale was `fast`, and the source then pruned.

**Cause.** The only `Return` was pruned, so the source's `Restore` stayed parked at the issuer. The planner inferred refusals only for retired sources.

**Fix.** It also relays the retired destination's `Return` for a remaining source's `Restore`, after all settlements. A dishonest source can thus end the hold of its own inputs.
No independent test has checked this fix.

**Test.** `TestRetirementKeepsAResaleAfterARefusalThatItsSourceHasPruned`.

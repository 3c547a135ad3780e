# A retirement half-applied a swap of one issuer's metal

**Found by** an independent check of the fix for local swaps. With default settings and no claim, one party got both sides.

**Cause.** A local input waited only if the order sold several issuers' metal. But another source, or the issuer of an unsold input of a
merge, also learns of a part of the order. The retirement completed that part, and had no `Export` for the rest.

**Fix.** From rules version 3, all inputs of an item that changes an owner count as sold, and they also wait if the order has several sources.

**Cost.** Such an order takes a round trip to the issuers of its local inputs, and is refused while one of them is unresponsive.

**Test.** `TestRetirementDoesNotHalfApplyASwapOfOneIssuersMetal`.

# B62: a participant could put a rejection into another owner's feed

**Found by** an independent test of the clients.

**Symptom.** An order that named the victim as the owner of another source's input appeared in the victim's feed, with a chosen reference.

**Cause.** A source verifies only the signatures for its own inputs, but the feed counted all inputs.

**Fix.** A feed counts only the inputs of that source. The client omits the other rejections, [so that cursors stay valid](new-feed-cursor-across-releases.md).

**Tests.** `TestFeedIgnoresInputsWhoseSignatureAnotherSourceChecks`.

**Cost.** None.

**Clients of earlier releases** still show such a rejection, because the filter is in the client.

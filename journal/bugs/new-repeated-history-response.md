# A repeated response crashed a replica that copied history

**Found by** seed 704348 of `TestSeeds`, at commit `06fc3df`. It was not shown on real processes.

**Cause.** A second, empty response of the source replaced the round's digests while the first was verified in the background. The end of the round then
read the first digest. A lying peer could do that at will.

**Fix.** The source's responses are ignored during that time.

**Test.** `TestRepeatedResponseCannotChangeARoundThatIsBeingVerified`. The seed passes too.

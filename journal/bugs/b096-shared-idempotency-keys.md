# All tokens shared one set of idempotency keys

Found by a review of the docs. One desk's trade number made another desk's trade fail.

**Cause.** A key had one binding.

**Fix.** A key has a list of bindings, and one conflicts only with the tokens that could have signed its order. Scoping by token name was
rejected: a retry with a replaced token would sell again.

**Cost and limits.** Tokens with an owner in common still share that owner's keys.

**Tests.** `TestWithLedger/keys_of_two_desks`.

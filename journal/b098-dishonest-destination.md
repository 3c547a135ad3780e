# B98: a dishonest ledger omits a colluder, or both settles and returns an order

**Found by** a review of the journal and the docs. **No fix is possible** for either lie. Their avoidable effects are fixed.

## The omitted colluder

Let X and Y be dishonest. In one run X exports a receipt to Y, and Y to the honest D. In another, Y has invented the same state without X's help, and X is honest.
D gets the same `Export` in both. It cannot name X in the first run without naming it in the second, and by symmetry it would have to name every ledger.
X can also give Y its keys, after which no message at all tells them apart.

Once the issuers have confirmed the receipt, they have seen X's statements. They have then also checked every step, so X could not have affected the receipt, and an endorsement
would drop it from the graph. Only `removed` lacks X. An issuer could repair that by keeping a label for each of its receipts. That would change no holder's risk, and was not built.

## Settled and returned

A dishonest destination can sign anything, so it can always show the buyer a `Settled` event and send the source a `Return`. The source gets the same messages as after an
honest refusal. If it does not restore the input, an honest refusal loses the receipt. Agreement among the sources would not help: the liar returns all inputs and still shows the buyer `SAVED`.

To refute either argument, name a message that an honest party gets in only one of the runs.

## Avoidable parts

| Effect | Fixed by |
|---|---|
| A sale of the returned copy | B17 |
| Hiding the evidence of the two statements | B39, B40 |
| An issuer that had learned of the `Settle` by relay exported its own returned copy | Rules version 3 rejects the order (B90). |

**Tests.** Ledger scripts `lies_under_require_confirmed` and `issuer_with_false_return`.

An [independent review](review-of-impossibility-arguments.md) has refuted at least a part of the argument that no fix is possible.

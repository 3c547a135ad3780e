# A stored proof never verified

Found by an independent test of the clients. With the buyer's signature on the request, `SaveTradeProof` wrote a file that `proof verify` refused.

- **Cause:** The encoder kept every signature, and the parser accepts only required ones.
- **Fix:** `listSignatures` omits keys that own no input. An invalid stored proof is fetched again, as before.
- **Cost:** None.
- **Test:** `TestOrderFileOmitsSurplusSignature`

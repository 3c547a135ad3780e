# A proof omitted a taint that the client knew

Found by an independent test of the clients. `ExportProof` gave a clean proof, and no alert came, while the controller lacked the evidence against the issuer.

- **Cause:** Proofs and alerts used the client's proven faults only if the controller itself was faulty, and feeds never did.
- **Fix:** `ExportProof` fails unless the certified event has the whole known taint. Alerts and feed events always get the proven faults.
- **Cost:** No proof of a tainted receipt until its controller has the evidence.
- **Test:** `TestEveryViewHasTaintThatControllerOmits`

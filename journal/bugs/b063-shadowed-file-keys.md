# A file with edited states verified

Found by an independent test of the clients. False `input_states` passed if the true ones followed as `Input_States`.

- **Cause:** The decoder ignored case and took the last key.
- **Fix:** Order files and both kinds of proof also pass `strictjson`.
- **Cost:** Files with added keys or `null` values are refused, and each file is decoded twice.
- **Test:** `TestOrderFileWithShadowedKeyIsRejected`

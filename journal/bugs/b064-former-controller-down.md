# B64: a former controller that was down blocked a receipt

- **Found by** independent tests of recorded histories and of the protocol.
- **Symptom.** A receipt went from A through B to C. While B was down, every order that took it back to A expired.
- **Cause.** A still had the old version `OUTGOING`, and waited for B's `SettleNotice`.
- **Fix.** A higher version that all its issuers have confirmed replaces that one record. The export stays open, and its late outcome skips the replaced input.
  Closing the whole export was rejected: a dishonest issuer of one input could then destroy the basket's other receipts.
- **Cost.** One more lookup per settled input at the source.
- **Tests.** Ledger scripts `former_controller_down` and `superseded_input_is_returned`; `TestFormerControllerDelaysNoOrder` in the simulator.

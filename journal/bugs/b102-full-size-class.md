# B102: a table panicked at 33.5 million records of one size

- **Found by** a review of the code.
- **Symptom.** Shown only with a lowered limit, not on real processes.
- **Cause.** A location has 25 bits for the slot within a size class.
- **Fix.** A record goes to the next larger class once its own is full. Digests and formats are unchanged.
- **Cost.** 8 more bytes per record for each full class.
- **Tests.** `TestFullSizeClassUsesLargerSlots`.

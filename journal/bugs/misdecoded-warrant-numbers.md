# One rule for warrant numbers in a wrong encoding

**Problem.** A list of 5 warrants backed 9 receipts after it was read as Windows-1252, Mac Roman, Windows-1250, Windows-1251 and GBK, and imported again.
`import` recognized only the first, by encoding each cell again and testing for valid UTF-8. `issue`, JSON and the SDK had no check.

| Option | Result |
|---|---|
| Try every encoding of `x/text` | Rejected on paper. By the byte ranges, about one common Chinese character in four is valid UTF-8 in GBK, so real numbers would be refused. It misses a legacy file that is read as another legacy encoding, and any encoding that the library lacks. |
| Judge whether the text is plausible (one script, no symbols) | Rejected on paper: `涓婃捣-5` is all Han letters. |
| Require an option for every non-ASCII number | Users of those scripts would always pass it, and have no protection. |
| An execution rule over a hash of the ASCII characters | Not built. It would survive pruning and concurrent requests, but needs an override in the signed request, and a migration from the archive for earlier warrants. |
| Compare with the issued warrants by what every encoding keeps | Chosen. |

**The rule.** A wrong encoding keeps the ASCII characters, and does not change the quantity. The archive index has one more key for each non-ASCII number: its ASCII digits and
the quantity. Before it sends an issuance, the client reads the warrants under that key, and refuses a new number that has the ASCII letters and the kind of one of them.
It does not matter which of the two was issued first. ASCII numbers cost nothing. The index version went from 1 to 2, so that earlier issuances get the key. The cost is one rebuild per
replica, and the loss of the index of blocks that were pruned in the two hours before the upgrade.

**Wrong guesses.**

- Equal ASCII letters are too strict. Shift JIS, GBK, Big5 and EUC-KR take the letter after an odd number of bytes for a second byte, and a decomposed `Ö` contains an ASCII `O`. So the key has only digits.
- Letting every non-ASCII character stand for one letter is too loose: `Ｎ–1` matched a number with the ASCII letters `PK`. Only the end of a run can absorb one.
- A check in `Submit` alone would not do for the gateway, which stores a request under its idempotency key first and sends the stored one on a retry.

**False alarms.** `上海-5` and `天津-5` with equal lots are ordinary. Numbers of one file are not compared, and neither are those that differ letter for letter within a script other than Latin.
The rest, such as `MALMÖ-1` and `MALMÅ-1` in two files with equal quantities, need `--literal-numbers`. The owner is not compared, because a later list can name another one.

**Left.** A pruned or concurrent issuance, a file that lists both forms when the wrong one is new, a confusion of two code pages of one non-Latin script, and a misdecoded number whose original was never issued.
The old check refused UTF-8 that was read as Windows-1252 in these cases too.

**Tests.** `TestUTF8InAnyLegacyEncodingMayBeMisdecodingOfTheOriginal`, `TestMisdecodedWarrantIsNotIssuedAgain`, `TestLongMisdecodedListIsRefused`, and the trade file in `webtest/api.test.js`.

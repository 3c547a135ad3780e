# A number whose letters an encoding had replaced acted twice

**Found by** an independent test, by reading. A spreadsheet that saves "CSV" in a legacy code page writes `?` for each letter that the code page lacks.
`GDA?SK-17` was then a new warrant or trade ID. So was `MALMÃ–-3`, from a UTF-8 file that had been opened as Windows-1252.

**Cause.** Both files are valid text, and `CheckIdentifier` knew only number and date formats.

**Fix.** It refuses both forms, in imports and CSV trade files. **Cost.** Real numbers of those forms need `--literal-numbers` or `literal_numbers=true`.

**Limits.** That option turns this check off too. A program that writes `N` for `Ń` leaves no trace, and UTF-8 that was read in another code page is not recognized.

**Test.** `TestWarrantNumbersWithLostLettersAreRefused`.

**Second fix.** An independent test found that `LULEÅ–17` was refused, and that misdecoded Arabic was not. The check now ignores a Nordic capital before a dash, and covers more scripts.
`Å` before a no-break space is also a misdecoded `Š`, and is still refused as ambiguous. The test is `TestMisdecodedIdentifiersDifferFromNordicOnes`.

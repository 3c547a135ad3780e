# A number such as 0108.1 acted twice after a spreadsheet had dropped its zero

**Found by** an independent test. The same file with `108.1` issued the warrant again, or repeated the sale.

**Cause.** Leading zeros are ignored only in a number of digits alone, and the check for rewritten numbers knew only a fraction's trailing zero.

**Fix.** It also refuses a decimal with a leading zero or a plus sign. **Cost.** Files with such numbers need `--literal-numbers` or `literal_numbers=true`.

**Test.** `TestShortenedWarrantNumbersAreRefused`.

# Three more rewrites of a spreadsheet issued a warrant twice

**Found by** an independent test of `import`: a number rounded to 15 digits, `2024.10` as `2024.1`, and `+4711` as `4711`.

**Cause.** The check of [B21](b021-rewritten-warrant-numbers.md) knew only zero fractions and grouping.

**Fix.** Both readers refuse the rounded number, and the other two before they are shortened. The tester's script now ends at that refusal. An exact long number shows that its column was not rounded, so serial numbers that end in 0 still load.

**Cost.** Numbers such as `2024.10` need `--literal-numbers`. One that was imported as `+4711` with that flag can still return as `4711`.

**Test.** `TestShortenedWarrantNumbersAreRefused`.

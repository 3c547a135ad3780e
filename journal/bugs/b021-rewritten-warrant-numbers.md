# A rewritten number issued a warrant twice

Independent tests of the gateway and the clients issued warrants again as `4711001.0` in a trade file, and as `Dez 24` or `03/01/24` in an
import. Trade files checked only `id`, and the date pattern knew only English months and four-digit years.

One function now checks `id` and `warrant` for both readers. It knows numeric dates, times, and the month names of the common European
locales. Cost: numbers that really look like dates need `--literal-numbers` or `?literal_numbers=true`.

Two rewrites leave an ordinary number, and have later fixes: an `id` that [lost its leading zeros](new-trade-id-leading-zeros.md), and
[digits after the 15th](new-shortened-warrant-numbers.md) that became zeros.

Tests: `TestDateFormatsOfWarrantNumbersAreRefused`, `TestAmbiguousRowsRejectTheFile`.

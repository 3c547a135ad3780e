# The new spreadsheet checks rejected ordinary files

An independent comparison with the previous release found it. Rejected were some `receipts` cells with one ID per line, a note or title
with `#2`, an import's title with a page number, and an `id` that starts with the time.

One receipt-like or numeric cell made a line count as a row of data, and the date check ignored any text after a time. A row now needs
a second sign, and only a zone or a word such as `AM` may follow the time.

Tests: `TestOrdinaryFilesLoad`, `TestNumberAloneDoesNotMakeTitleData`.

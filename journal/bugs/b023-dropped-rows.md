# Rows were dropped silently

Independent tests lost rows that a sort had put above the header, and rows between two ditto marks. The first counted as titles, the second
as one quoted cell.

Each kind of file now says what a row of data looks like: it has a quantity, a unit, an operation or a receipt. Such a row above the header
is an error, and so is a CSV record in which two lines read as rows. Counting filled cells instead would refuse titles such as
`Date,2027-01-08`.

Tests: `TestNoRowIsSkippedSilently`, `TestAmbiguousRowsRejectTheFile`; `TestUnambiguousLayoutsAreAccepted` has the files that must still
load.

# Trade files misread quantities

Independent tests of the gateway found that a CSV trade file settled `12.500 kg` as 12.5 kg beside `1.024,5 kg`, and sold 15 t for an
unquoted `10t;5t`. Only the importer knew about decimal marks, and a field of a trade was first parsed when that trade ran.

Both readers now take rows, numbers and identifiers from the package `spreadsheet`, and the syntax of every field is checked before the
first order. A quantity with a decimal point keeps its text, so a file from before the change still replays. Owners and ledgers are still
resolved per trade: a file must replay after a contact was removed.

Cost: a file whose only fractions have three digits, such as `24.950 t`, needs `?decimal=point`. A malformed field now rejects the file,
not one trade.

Tests: `TestAmbiguousRowsRejectTheFile`, `TestQuantitiesFollowTheDecimalMarkOfTheFile`, `TestMalformedFieldRejectsTheTradeFile`.

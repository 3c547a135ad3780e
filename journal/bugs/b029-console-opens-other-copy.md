# The console opened the wrong copy

An independent test in a browser clicked the tainted copy of a double spend, and got the green page of the other copy. Links carried only
the ID, and a search prefers the real copy. For an issuer's double spend, the search fails, and the page showed only that error.

A row's link now names its controller. The page follows that copy through its exports, uses it for the history and the proof, and says if a
search finds another. If no copy is known to be real, it gives a verdict and lists them all. Cost: two reads per refresh instead of one.

A read by ID and ledger prefers the real record too, so a forgery at the real receipt's ledger could not be opened. Such records now have a
`slot_key`, which the link carries, and which a read, a history and a proof accept in place of the ID. If the forgery has since moved on to the real
receipt's ledger, the page warns that the row had a problem which this record lacks.

Test: `webtest/copies.test.js`, against two ledgers that really lie, and `TestForgeryUnderRealID`.

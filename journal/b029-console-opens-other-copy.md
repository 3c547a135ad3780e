# The console opened the wrong copy

An independent test in a browser clicked the tainted copy of a double spend, and got the green page of the other copy. Links carried only
the ID, and a search prefers the real copy. For an issuer's double spend, the search fails, and the page showed only that error.

A row's link now names its controller. The page follows that copy through its exports, uses it for the history and the proof, and says if a
search finds another. If no copy is known to be real, it gives a verdict and lists them all. Cost: two reads per refresh instead of one.

The API returns one record per ID and ledger, so a forgery at the ledger of the real receipt cannot be opened. The page then warns that the
row had a problem which this record lacks.

Test: `webtest/copies.test.js`, against two ledgers that really lie.

# The console gave outdated rows a new time

**Found by** an independent test in a browser. After an outage, an owner sold 25 t and bought another 25 t. Holdings kept the sold receipt, "as of" a later time.

**Cause.** Holdings and Exposure were rendered again only if their totals had changed, but every load advanced the time.

**Fix.** The comparison includes the first page's receipts. A list that does not update itself keeps the time at which it was rendered, because later pages are not compared.

**Cost.** A changed row returns the list to its first page.

**Test.** "Holdings replaces rows whose totals are unchanged" in `webtest/outage.test.js`.

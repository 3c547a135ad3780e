# The console named an earlier owner as the last one

**Found by** an independent test in a browser, after the retirement of the receipt's last controller.

**Cause.** The page took the latest state in the history for the one that was consumed.

**Fix.** It shows that state's owner and controller only if the versions are equal.

**Test.** `webtest/outage.test.js`.

# The SDK shed for too long after an outage

**Found by** the limiter's queue model, with orders that take 0.7 s without a queue.

**Cause.** A window that sheds most orders permits only 0.66 s. That is less than such a latency, so it left capacity unused until two evaluation periods had set a floor.

**Fix.** While it sheds nothing, a window sets the floor from its lowest recent mean latency. In the model, the backlog of a 10 s outage drains in 11.4 s instead of over 13 s. It was not timed on real replicas.

**Cost.** A client that has seen only another client's queue yields less at first.

**Test.** `TestLongLatencyDoesNotProlongTheDrain`.

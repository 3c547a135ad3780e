# Hundreds of processes on one certificate

**Problem.** A replica allowed 64 streams per certificate. With 150 parallel commands the others failed or hung.

A process needs three replicas of each ledger that it uses. A queue at each replica would admit different processes, which then hold parts of a quorum and wait for each other.
The processes share nothing that could order them. So the limit must be high enough not to matter, and it is now 1,024. With 300 commands at once, 300 transfers took 2 s.

The old limit also bounded the memory of partly received requests, at 64 times 20 MiB. That is now counted per certificate and bounded by itself, at 1 GiB.

**The gateway's `EOF`.** Its pool of connections without a request had an eighth of the descriptor limit, which is 2,500 of 20,000. A burst of 4,000 evicted connections whose first request had not been
read yet, and each finished request evicted another. The pool now has half of the descriptors, a finished request evicts nothing, and a connection has a second to send its request.
Meanwhile new ones wait in the kernel's backlog. A replica's pool has no such grace period, because its clients reconnect by themselves.

**Limit.** Past 1,024 processes, each retries until its timeout, and its error names the limit.

# B57: one foreign replica's false time stopped an honest replica

**Found by** an independent test of the input guards.

**Symptom.** With two ledgers and one replica down, a foreign replica that gossiped a time one hour behind halted the ledger.

**Cause.** A replica hears one replica of each other ledger, and that one sample overrode its own peers.

**Fix.** Two peers that trust their clocks outvote the foreign samples. The outvoted replica still confirms nobody, so four clocks that are all ahead cannot confirm each other.

**Tests.** `TestOwnReplicasOutvoteOneForeignClock`.

**Cost.** None.

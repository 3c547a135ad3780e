# B100: three replaced replica keys can condemn an honest ledger

**Found by** a review of the journal and the docs. **Open;** no fix was attempted. `TestReplacedKeysForgeNoEvidence` shows it, and is expected to fail.

Evidence must verify offline from the manifest. A fork that a ledger signs just before it replaces its keys has the same bytes as one that a thief
signs afterwards, so a rule that rejects the second lets every liar escape by replacing its keys. A fix needs keys that cannot sign for past heights.
The same holds for a conflicting key change. This argument has had no independent check.

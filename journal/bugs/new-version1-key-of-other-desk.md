# Two keys shared an order if the first release had bound them for another desk

An independent check of the per-desk keys found it. A `--keys` token used a key that a file in `gateway/requests/` binds for another
owner. Its sale settled, the retry got `precondition_failed`, and a second such key got `SAVED` with the first one's order.

The settler marks such a file by an empty key, and stored the new binding under that. A file of format version 1 now uses its key up
for all tokens, as it did before. Cost: desks cannot reuse those keys.

Test: `TestKeyOfFormatVersion1ConflictsForEveryToken`.

# A feed's cursor skipped or repeated an event after an upgrade

**Found by** a review of two earlier fixes to the `rejected` events of feeds.

**Cause.** If `limit` ends a page inside a block, the cursor holds an index into that block's events. One fix removed the rejections by other owners' sources, and one
added those of a source that is the destination. Both moved the later events, so an index from replicas of one release meant another event at those of the other.

**Fix.** Each event keeps its index. A replica lists the removed rejections again, marked `foreign`, and the client counts but omits them. The added ones end their
block, and an index never reaches into the next block.

**Cost.** Clients of 9fe2ba7 and b3ceb6e ignore the mark, so they still show a rejection that the owner may not have signed. A block that was read from replicas of those
releases lacks the added rejections.

**Tests.** `TestFeedEventsKeepTheIndexesOfEarlierReleases`, `TestFeedOffsetSurvivesChangeOfRelease`.

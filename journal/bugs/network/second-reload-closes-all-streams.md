# A second reload within 10 s closed all UDP streams at once

**Found by** a model-labelled tester of [the previous fix](renewal-keeps-ticket-streams.md), with `early_authority_removal_closes_all_streams`. No release has failed in this procedure.

**How it showed.** With 2,000 clients on four busy cores, step 3 of an authority's replacement followed the nodes' step 2 by 9 s. A node lost about 90% of its streams or more at once, and 1,134 to 10,673 requests failed in three runs. None failed with 12 s.

**Cause.** Step 2 now starts the period in which void streams close at random times. A reload within that period started none, so most delays had already passed.

**Fix.** Each such reload starts a period. A stream keeps the closing time that it got when its ticket became void, so repeated reloads postpone no closure. It has no cost.

**Test.** `TicketTest.EachReloadSpreadsTheClosuresOfItsStreamsAndPostponesNoEarlierOne`. The script had no failed request in three runs.

**Undone,** with its test, together with the [change that caused the bug](renewal-keeps-ticket-streams.md).

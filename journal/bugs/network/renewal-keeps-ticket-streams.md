# The renewal of a node's certificate closed no stream of a void ticket

**Open. Found by** a model-labelled tester, with `node_renewal_keeps_ticket_streams`.

**How it showed.** The manual says that such streams close within 10 s. They stayed open.

**Cause.** A stream was tested only against the authorities.

**Tried, and undone.** In `835f23b0`, a node numbered its ticket keys, and revoked the streams that it had accepted under an earlier one. The script passed.
But step 2 of an authority's replacement is such a renewal. It first [closed all streams at once](second-reload-closes-all-streams.md) at step 3. With that corrected, `test_replaces_the_authority_and_a_timeout_under_load_without_a_failed_request` counted
three or four failed connections for two streams in 2 of 24 runs. Probably a stream that reopens between the steps gets a ticket of the old authority, and closes again. No request failed there.

**Left to try.** Give the open stream a new ticket before it closes.

**Test.** The script is an expected failure.

# A party on the path can delete a TLS record when a stream moves to TCP

Found by a model-labelled review, before any release.

**How it showed.** A proxy appended a forged record to the client's StreamMove, and dropped the client's next record. The node delivered the frames after it, with no error.
The same works in the other direction. A frame that vanishes from an open connection breaks the order on which R5 and Z3 rely.

**Cause.** `TlsRecords` was only documented as unusable after a failure, and the rejected record had taken a sequence number. `StreamReader` delivers the authentic input before it fails the connection.
That delivery moved the session to the stream's connection (M9), so the failure ended only the empty carrier.

**Fix.** A failure is permanent in `TlsRecords`, as in OpenSSL. Passing the error to the new owner would have covered only this caller.

**Also.** The record layer refused padding. OpenSSL sends the alert for a rejected client certificate under the traffic keys, so with `RecordPadding` in the node's
OpenSSL configuration the client reported an I/O error instead of `unauthorized`. Padding is now removed.

**Tests.** `SecureDatagramTest.ForgedRecordAfterTheMoveOfAStreamDeletesNoBytes`, `TlsSessionTest.RejectsTheRecordsAfterAChangedOne` and `TlsTest.ClientReadsAPaddedRefusal`.

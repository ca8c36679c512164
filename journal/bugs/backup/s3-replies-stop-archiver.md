# Transient S3 errors and Object Lock stop the archiver

Found by model-labelled testers. Script: `transient_s3_error_stops_archiver` and `object_lock_bucket_refuses_archiver`.

**How it showed.** One 307, `ThrottlingException` or `XAmzContentSHA256Mismatch` ended the process. A mock of a bucket with Object Lock refused every PUT.

**Cause.** Unknown replies counted as permanent, and a PUT had no checksum header.

**Fix.** Only replies that name a wrong setting are permanent. Each PUT has `Content-MD5`. Credentials can come from a file that each request reads, so a restore outlives a session token. `AWS_CA_BUNDLE` is used, and `AccessDenied` names the permissions. Amazon S3 itself is untested.

**Cost.** MD5 of each object.

**Test.** `S3ReplyTest`.

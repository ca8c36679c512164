# With OpenSSL 3.2 or later, every program with TLS aborts

Found by a model-labelled review, before any release.

**How it showed.** With the libraries of OpenSSL 3.6.5 in `LD_LIBRARY_PATH`, the Noise vector differed, and the next encryption failed an invariant.
The client packages promise to work with any OpenSSL 3, and all tests ran with 3.0.

**Cause.** `AesGcm` looks its functions up in the provider's table, and took the first entry whose names *contain* `AES-128-GCM`. Newer releases list `AES-128-GCM-SIV` before it.

**Fix.** A whole name must match. EVP would have no such lookup, but costs [half as much again](../../network/tls-at-scale.md) for a short message.

**Test.** `CryptoTest.TakesNoCipherWhoseNameOnlyStartsWithThatOfAesGcm` registers a provider with that order, so it needs no second OpenSSL.

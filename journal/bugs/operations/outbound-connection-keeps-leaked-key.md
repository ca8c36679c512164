# An outbound connection to the holder of a leaked key outlived its authority

Found by a model-labelled review of the documented limits.

**Cause.** After a reload, only inbound connections were checked again, since TLS 1.3 gives a client no way to ask for the server's certificate.

**Fix.** When a server's certificate gets another authority, it sends a `CertificateRequest` on each open connection. A private extension in that message holds its new certificate
and a signature of the connection's exporter secret. A client closes an outbound connection if it trusts neither that certificate nor the one of the handshake.

**Rejected.** Closing all outbound connections: a closed link counts as a failed node, and [lost a causal write](../../network/certificate-rotation.md). A proof in a frame: release 0.2 knows no such frame, whereas TLS ignores unknown extensions.

**Cost.** One signature per connection and replacement. Connections to a node of 0.2.0 are closed at the last step.

**Tests.** `CredentialReloadTest.KeepsOnlyTheOutboundConnectionWhoseServerProvesANewCertificate`. The replacement under load in `test_certificates.py` still sees no closed connection.

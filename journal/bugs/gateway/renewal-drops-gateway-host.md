# The documented certificate renewal locked Redis clients out

Found by a model-labelled tester who followed the manual.

**Symptom.** After a renewal, or a replacement of the authority, every client that checks the host name failed with a mismatch, while `/health` was 200.

**Cause.** Both procedures omitted `--gateway-host`, and the gateway loaded the certificate without that name.

**Fix.** The procedures name the option. A running gateway refuses a certificate that lacks a name of the one in use, and warns as for other unusable files.

**Cost.** Dropping a name needs a restart of the gateway.

**Test.** `CredentialReloadTest.GatewayKeepsItsCertificateIfTheRenewalLacksAHostName`.

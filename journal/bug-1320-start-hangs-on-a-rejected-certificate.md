# Bug 1320: `cluster start` hung with a certificate that lacks the node's address

Fixed. Release 0.2.0 has it.

**Symptom.** With a certificate from `openssl req -x509 -subj /CN=localhost` as `tls_certificate_file`, the command printed nothing for 45 s, when it was ended. By the code it would have waited for 20 minutes. With `-addext subjectAltName=IP:127.0.0.1` it returned after 9 s.

**Cause.** The node served. But the command probes it at 127.0.0.1 and verifies that host, and took the failed handshake for a node that was still starting.

**Fix.** A probe reports a rejected certificate, and the local cluster's waits then fail at once, with the reason. Skipping the check was rejected, since the cluster's clients would fail in the same way.
`cluster init` already prints the reason after 5 s, and keeps waiting, since an operator can replace the file meanwhile.

**Test.** `OwnCertificateEndToEndTest`.

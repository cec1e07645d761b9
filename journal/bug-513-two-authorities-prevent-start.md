# Bug 513: two authorities in `ca.crt` prevent a start

The file was read as one chain, but clients need it to hold the old and the new authority during a rotation.
`TlsIdentity.readAuthority` now selects the certificate that matches `ca.key`, at any position, and presents only that one and its issuers.

`network/two_authorities_prevent_start.py` was an expected failure.

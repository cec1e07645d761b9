# Bug 515: a plaintext error for TLS clients at max_connections

The acceptor wrote `-BUSY` before it had read a byte. A TLS client saw a malformed record, and `cluster status` advised checking `--ca-file`.

A readable error costs a handshake and a descriptor, just when the node is short of descriptors. So at most 64 refused connections wait at a time, each for at most 2 s, within the 512 descriptors
that the node reserves. Further ones are closed without a reply. A node without client TLS refuses at once, as before.

The error follows the client's first command. Sent earlier, the close would meet unread input, and the reset could discard the error.

The Java client and the tools skipped the reply to `AUTH`, which is where this error arrives, so they reported only the end of the stream. They now report it.

# Anybody on the line could pose as the trusted first hop

**Found by.** Already known at `a106f72f`.

**How it showed.** Another node answered at the address of `--first-hop`, and was handed the node's own payment. The same went for `--connect` and `--seed-node`.

**Cause.** Each link had only fresh keys, so an operator could name an address, and never a node.

**Fix.** A public node has a lasting key, and a named node may be given as `KEY@HOST:PORT`. [The handshake](../../docs/protocol.md#links) then mixes in a second exchange with that key, as Noise's pattern NK does. It is built from libsodium's `crypto_kx` and BLAKE2b, and is not Noise on the wire. No cryptographer has checked it.
The key belongs to the address and not to the flag, since discovery may dial the same address, and that link would count as the trusted one.

Two other ways were weighed. Pinning the first key that is seen needs nothing of the operator. But a wiped node can't be told from an impostor, so its callers would be cut off for good, with their acknowledged payments. It would also give every caller an identity by which to follow a node.
A proof in a message behind a feature bit would come too late for a visit through Tor, which speaks before the handshake ends.

A check of this fix found two faults. The pinned greeting set a sender's payments through Tor apart from all others', so those are no longer pinned. And a secret that could not be read was replaced in silence, so one is now made only if there is none.

**Cost.** A pinned link takes one more exchange and 32 bytes, and whoever watches the line can tell that it is pinned. Whoever knows a key can test whether an address has it. A node that is named without its key is as open to impostors as before.

**Test.** tests/process/test_pinned_keys.py, `SecureChannel.AnImpostorIsNoticed…` and `SecureChannel.NobodyOnThePath…`.

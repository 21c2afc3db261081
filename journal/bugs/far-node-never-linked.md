# A node with a round trip of over a second could make no link

**Found by.** A tester of operations.

**How it showed.** Ten idle nodes were 1.2 s apart, there and back. After 45 s none had a peer. Every dial logged that the handshake had timed out.

**Cause.** A dial had 2 s in all. The connection and the handshake take a round trip each, and looking up a name takes a third.

**Fix.** Each step gets 2 s of its own. An address that does not answer is still given up after 2 s. So is a frozen node, plus the round trip in which its kernel takes the connection.

**Cost.** A hostile address can hold a dial for 4 s, where it was 2 s. The simulator still allows 2 s in all, so it is stricter than a real node.

**Test.** `PeerLinks.GiveAHandshakeItsWholeTimeHoweverLongTheConnectionTook`.

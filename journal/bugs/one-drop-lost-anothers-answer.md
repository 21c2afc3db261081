# A stranger wedged a public node's honest links

**Found by.** The review of `3fb37f5`.

**How it showed.** A shop was shown 2 of 7 sales that all its peers held, and no gap. It said `watching` throughout.

**Cause.** A node stopped reading a message of bodies or stems while any peer was waiting to be dropped. A stranger could leave its own drop waiting: it came back with a debt, and the node's `Hello` was charged to that.
The next message was then thrown away, whoever had sent it. If that message ended a request, the request stayed open for the life of the link.

**Fix.** Each link has its own mark, and only that link's message is cut short. It costs nothing. A request that is never answered now also [ends by a deadline](answers-without-a-deadline.md).

**Test.** `HostilePeer.ThatIsAboutToBeDroppedCostsNoOtherPeerItsMessage`.

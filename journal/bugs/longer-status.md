# Older nodes shunned a node that had no ledger

**Found by.** A tester of recent fixes, with nodes of two builds.

**How it showed.** An older home node closed its link to a new public node as malformed, and waited 30 s to dial again. A payment took 25 s.

**Cause.** [An earlier fix](peers-without-a-ledger.md) gave `Status` a third byte. [The protocol's own rule](../../docs/protocol.md#changing-the-wire) forbids that.

**Fix.** A new message, `LedgerStatus`, says it instead. Older nodes skip it. The payment now takes 0.2 s.

**Cost.** None, but that the few builds which sent the third byte are refused as they were by older ones.

**Test.** `Codec.AStatusHasNoThirdByte`.

# A reserve that swallowed payments was never replaced

**Found by.** A reading of the code, before `a106f72f`.

**How it showed.** Peers served in its place for good, and spies know those.

**Cause.** Only a lost link ended a reserve.

**Fix.** The relay drops it once another hop has delivered, at most once in ten minutes. [The reserve's page](../reserve-hop.md) has more.

**Cost.** Each successor is another chance of a spy. The effect on the share named was not measured.

**Test.** `FirstHop.AReserveThatSwallowsIsDropped…`.

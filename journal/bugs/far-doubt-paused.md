# One hostile peer could silence a doubt from far away

**Found by.** Not recorded.

**How it showed.** In a test, most of a public node's peers doubted a payer, some from near and some from far. A hostile peer raised and withdrew the same doubt by turns. The node withdrew its own each time.

**Cause.** With the hostile peer's word the doubt was near, and without it far. A far doubt is passed on after 400 ms, and that wait began again at every turn.
A peer can also choose when the node looks at its doubts, by asking for a tally. The near spells could thus be too short for any shop to hear of. Deafness had the same fault.

**Fix.** The wait begins again only if the doubt has ended, or if its hops are higher than ever. It costs nothing.

**Test.** `Vouching.OneHostilePeerCannotMakeAFarDoubtPause...` in tests/watch/vouching_test.cpp.

# A program that answered each doubt with `again` paid twice

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** A program for `a106f72f` called `pay` with `again` whenever a plain call raised `InDoubt`. After a lost answer, its late retry made a second order. So did a start-up loop that passed `unfinished()` back with `again`.

**Cause.** [An earlier fix](again-was-ignored.md) had `again` make a new order beside any unfinished one.

**Fix.** It does so only if that one is known to be out or confirmed, so that a plain call would not have been in doubt. Otherwise it is refused. An order that the `Wallet` has listed is resumed.

**Cost.** One more lookup. A second equal order without an id must wait until the first one's doubt has ended.

**Test.** `test_again_makes_no_second_order…` and `test_again_resumes_an_order…`.

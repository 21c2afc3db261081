# A third empty start at one address was starved

**Found by.** An outside check of the relay's core at `a106f72f`.

**How it showed.** A node with one peer started on an empty disk for the third time. After 45 s it had 58,698 of 136,640 payments. Three nodes in turn behind one address did the same.

**Cause.** A public node serves an address two bodies for each entry, and a new link inherits that count. The third got only the allowance, 16 kB a second.

**Fix.** A link that inherits an account is repaid for one more body of each entry, and for its listing, at one pool in 10 s at most.
Letting the count fade would not do. A link that stays could then draw for ever, and after a few starts nothing would pay for the listings.

**Cost.** A stranger who keeps dialling can draw a pool in 10 s for each link, as far as the upload's turns allow. The node can't tell it from a peer that keeps losing its disk, which it must serve.
One with over 64 addresses could always draw more, since only 64 accounts are kept.

**Test.** `Budget.EveryEmptyStartAtOneAddress…` starts six times. `Budget.ALinkThatReturns…` and `Budget.HangingUpAndDiallingAgain…` hold the bounds.

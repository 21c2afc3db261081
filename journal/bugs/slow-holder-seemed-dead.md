# A very slow holder was dropped in the middle of every answer

**Found by.** An outside check of [the cure for gaps](gap-from-a-timeout.md). That cure's own test had shown it first, and had wrongly been limited to faster holders.

**How it showed.** The only holder of 30 sales sent 8 kbit/s. Its link closed every 5.6 s, the shop got a gap, and the sales never came.

**Cause.** Only a whole message is a sign of life, and an answer's may have 8 KiB. Each new link asked for as much again.

**Fix.** A peer whose link ended in a long answer of confirmed payments starts again with 256 requests of four ids, so its messages are short. It has 2 s to return, and any gap says `awaited`.
The first cure narrowed the window instead. A second check showed that denials of other ids opened that again before the sales had their turn.
Counting part of a message as life was rejected, since a stranger could then hold a link with a byte now and then.

**Cost.** About 6 kB each way after such a break. A peer that can't send four payments in 5 s still counts as gone.

**The second cure.** Behind 600 ids that nobody has, the short requests ran out on real nodes, and the sales did not come. Only the holder knows which ids have bodies.
So it now ends a message at 2 KiB once that has a confirmed payment, and keeps its link even at 5.6 kbit/s. That costs about 1% more bytes in such answers. The short requests stay, for holders of older releases.

**Test.** `Gaps.NoneIsReportedForAHolderThatOneLongAnswer…`, whose holder now acts as an older release does, and `Gaps.AVerySlowHolderDelivers…`.

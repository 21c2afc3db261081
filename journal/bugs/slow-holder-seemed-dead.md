# A very slow holder was dropped in the middle of every answer

**Found by.** An outside check of [the cure for gaps](gap-from-a-timeout.md). That cure's own test had shown it first, and had wrongly been limited to faster holders.

**How it showed.** The only holder of 30 sales sent 8 kbit/s. Its link closed every 5.6 s, the shop got a gap, and the sales never came.

**Cause.** Only a whole message is a sign of life, and an answer's may have 8 KiB. Each new link asked for as much again.

**Fix.** A peer whose link ended in a long answer of confirmed payments starts again with the narrowest window, so its messages have eight payments at most.
Counting part of a message as life was rejected, since a stranger could then hold a link with a byte now and then.

**Cost.** After such a break, a fast peer's window takes three more round trips to open. A peer that can't send eight payments in 5 s still counts as gone.

**Test.** `Gaps.NoneIsReportedForAHolderThatOneLongAnswer…`.

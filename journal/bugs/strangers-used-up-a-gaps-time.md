# Strangers that came and went used up a gap's time

**Found by.** `swarm --shops --edges --seed 87001229`, at `54622ff0`. It was the one wrong answer in 4,000 seeds.

**How it showed.** A public node had shown neither a sale nor a gap, 30 s after the block.

**Cause.** [A peer that leaves in the middle of an answer](slow-holder-seemed-dead.md) gets 2 s to return. A censor's links kept closing, and each renewed that, up to 27 s after the block.
A partition then cut off the node's only outbound peer for 4 s. That first looks like congestion, after which every peer gets 5 s more.

**Fix.** Only a peer whose own 10 s are not over gets that moment, or one that has been delivering.

**Cost.** None is known.

**Test.** `Gaps.StrangersThatKeepLeavingLeaveTimeForAShortCut`. The seed passes, also with its partition 1.4 and 3.4 s later, which failed too.

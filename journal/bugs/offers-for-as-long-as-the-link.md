# A home node that had once supplied a public node offered it everything for good

**Found by.** An outside check of the relay at `a106f72f`.

**How it showed.** Each of a home node's six peers lost the other public nodes for 4 s. Over a minute after the last fault, the home node moved 11.2 to 12.1 GB a day in place of 9.0.

**Cause.** A public node subscribes to all offers of up to two inbound peers that keep having what no other has. The count of what each had supplied never faded, though its comment said so. Two such peers also kept both places from any that needed one later.

**Fix.** The count fades over ten seconds. A peer keeps its place while it supplies about 2.4 payments a second that no other has.

**Cost.** A slower supplier must name its payments, as every other inbound peer does.

**Test.** `InboundAnnouncers.OneOffersEverythingOnlyWhile…`.

# A stranger could make a first hop ignore all stems

**Found by.** The review of `3fb37f5`.

**How it showed.** A stranger sent the same 126 stems to a public node on one new link after another, at 160 Mbit/s. The node then ignored everybody's stems. A sender that trusted it gave four of six payments to a spy instead.

**Cause.** Each link's copy counted towards a total of 32 MiB, and stayed after the link had closed. At that total, every new stem was ignored.

**Fix.** Every open link has room for 128 KiB, whatever others do. If a link closes while the node holds over 16 MiB, that link's stems are launched at once. So is a stem for which there is no room. Further copies of a launched stem cost nothing, since the pool has it. The cost is that during such a flood, a link with over 128 KiB under embargo has its further stems cut short.

**Test.** `Embargo.LinksThatFloodAndHangUpNeitherMakeItHoldMoreThanItsLimitNorShutOutAnothersStem` and `Embargo.OnePeersFloodOfStemsIsBoundedAndLeavesRoomForAnothers`. Their earlier forms demanded that the surplus be ignored.

**On an honest link.** A stranger could bring that about on an honest relay's link, by stemming through that relay. Now the link that holds the most pays for each new stem, with one of its own that is launched early.
`Embargo.AFloodThatAnHonestLinkHasPassedOnCutsNoOtherStemOfThatLinkShort` tests that.

**Still open.** The stranger can spread its 16 MiB over so many links that none holds more than the honest one. The node then sees 128 links that do the same, and its memory is finite.
That takes nearly all of a node's slots, and only cuts short the stems that public nodes hand it. `KnownIssue.AFloodOnEveryLinkAtOnceCutsNoOtherStemShort` shows it.
Passing such stems on with no timer was rejected. They would never be launched, and so would cost their sender nothing.

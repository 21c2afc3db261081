# A stranger could make a first hop ignore all stems

**Found by.** The review of `3fb37f5`.

**How it showed.** A stranger sent the same 126 stems to a public node on one new link after another, at 160 Mbit/s. The node then ignored everybody's stems. A sender that trusted it gave four of six payments to a spy instead.

**Cause.** Each link's copy counted towards a total of 32 MiB, and stayed after the link had closed. At that total, every new stem was ignored.

**Fix.** Every open link has room for 128 KiB, whatever others do. If a link closes while the node holds over 16 MiB, that link's stems are launched at once. So is a stem for which there is no room. Further copies of a launched stem cost nothing, since the pool has it. The cost is that during such a flood, a link with over 128 KiB under embargo has its further stems cut short.

**Test.** `Embargo.LinksThatFloodAndHangUpNeitherMakeItHoldMoreThanItsLimitNorShutOutAnothersStem` and `Embargo.OnePeersFloodOfStemsIsBoundedAndLeavesRoomForAnothers`. Their earlier forms demanded that the surplus be ignored.

**On an honest link.** A stranger could bring that about on an honest relay's link, by stemming through that relay. Now the link that holds the most pays for each new stem, with one of its own that is launched early.
`Embargo.AFloodThatAnHonestLinkHasPassedOnCutsNoOtherStemOfThatLinkShort` tests that.

**On every link.** The stranger could spread its 16 MiB over so many links that none held more than the honest one. Now the link that pays gives up a stem of the payer that has the most here, among sixteen of its stems.
`Embargo.AFloodOnEveryLinkAtOnceCutsNoOtherStemShort` and `Embargo.TheLinkThatHoldsTheMostPays…` test that.

The cost falls on a busy wallet. Its stems go first if it has more under embargo than each of the flood's payers.

A flood with [a payer for each stem](flood-with-many-payers.md) needed one more rule.
Passing such stems on with no timer was rejected. They would never be launched, and so would cost their sender nothing.

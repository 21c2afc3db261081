# A stranger could make a first hop ignore all stems

**How it showed.** A stranger sent the same 126 stems to a public node on one new link after another, at 160 Mbit/s. The node then ignored everybody's stems. A sender that trusted it gave four of six payments to a spy instead.

**Cause.** Each link's copy counted towards a total of 32 MiB, and stayed after the link had closed. At that total, every new stem was ignored.

**Fix.** Every open link has room for 128 KiB, whatever others do. If a link closes while the node holds over 16 MiB, that link's stems are launched at once. So is a stem for which there is no room. Further copies of a launched stem cost nothing, since the pool has it. The cost is that during such a flood, a link with over 128 KiB under embargo has its further stems cut short.

**Test.** `Embargo.LinksThatFloodAndHangUpNeitherMakeItHoldMoreThanItsLimitNorShutOutAnothersStem` and `Embargo.OnePeersFloodOfStemsIsBoundedAndLeavesRoomForAnothers`. Their earlier forms demanded that the surplus be ignored.

**Still open.** A stranger can bring that about on an honest relay's link, by stemming through that relay. It must keep 16 MiB under embargo at each node that it attacks. `KnownIssue.AFloodThatAnHonestLinkHasPassedOnCutsNoOtherStemOfThatLinkShort` shows it. Passing such stems on with no timer would let repeats fill the next link's queue, which again drives senders away.

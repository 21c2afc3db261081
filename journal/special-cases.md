# Special cases

**The problem.** The relay grew by patches, each for one failure or attack. A review switched twenty of them off, and for nine no test noticed.
A rule that no test holds is either needless or easy to lose.

**The method.** We put 156 rules behind switches in a scratch copy of the code, and ran tests/relay with each one off in turn. For 68, every test passed.
For each of those we tried to write the failure that it stops, or ran the simulator without it. Then we checked that each new test fails with its rule off.

**The result.** 18 rules were deleted, and the other 138 now have a test. That is 47 lines and 3 constants, far less than we had hoped. Most rules
turned out to stop something that takes ten lines to show.

## Deleted

The simulator's runs were on 60 to 250 nodes. "Slow" is slow-links.toml on 60 nodes with links of 1.5 and 0.5 Mbit/s. Where no run is named, the
evidence is the argument given, and the runs of all the deletions together, below.

| rule | why it is not needed |
| --- | --- |
| A push of what we hold counts as half a miss (`pushed_too_late`) | Whoever filled in has caused a miss already. hostile.toml is identical. Slow: p99 38.0 s either way. |
| Misses don't count for 2 s after a slice changes hands | partition.toml is cheaper without it: 33, 49 and 32% at home, against 37, 52 and 35%. |
| Catch-ups start early if those in use bring nothing (`stalled`) | Nobody waits over 4 s anyway. partition.toml: p99 4.81 s against 4.80 s. |
| An unanswered catch-up starts again after 10 s | Links lose nothing, so an honest peer always answers. A hostile one just took its turn again. |
| The peer whose last timeout is longest ago is asked first | A peer that timed out waits anyway. hostile.toml is identical, also over 150 s. |
| A pushed body does not show that earlier requests were passed over | At worst a request gets one timeout in place of four. |
| Lost offers start a catch-up only once the peer's queue has drained | Slow: p99 38.1 s against 38.0 s. |
| Offers beyond the limit are not waste while we rest their peer | It takes 144,000 ids within one rest, which is several times the peak. |
| A resting peer's waiting announcements are dropped | There are 4,096 at most, and they are used only when another peer fails. |
| The allowance grows when we ask for a page's full ids | It is four times the pool already. |
| Offers of what we declined are charged as spam | The allowance counts them. |
| Each peer keeps 1,024 rejects beyond the shared limit | The heaviest peer loses its oldest, and with 128 links it has that many. |
| A fifth waiting tally starts a catch-up | Five at once take a stall of 8 s, and a link is dropped after 5. |
| An answer to `Itemize` ends at 32,768 ids | One period would need 16,000 payments a second. The limit on unread answers still holds. |
| An embargo that ends checks the expiry | Admission checks it. |
| Missed payments wait 5 s for a catch-up to end | They still wait while a backlog comes in. away.toml is identical. |
| Their clock stops while there is no peer | Losing all peers starts the search again. |
| Two passes over them are 2 s apart | A peer that brings nothing is asked slowly anyway. |

With all of them gone, seed 1, before and after:

| | p99 to 99% of nodes | home overhead |
| --- | --- | --- |
| normal.toml, 1,400 nodes, 10 s | 1.83, 1.83 s | 3.54, 3.54% |
| hostile.toml, 1,400 nodes, 15 s | 3.89, 3.96 s | 4.39, 4.52% |
| partition.toml, 150 nodes | 4.80, 4.54 s | 36.8, 34.3% |
| slow-links.toml, 60 nodes | 9.39, 9.54 s | 30.2, 30.7% |

No promise was broken in `larkspur-lab swarm --seeds 1..2300`, nor in `larkspur-lab swarm --shops --seeds 1..300`.

## Wrong guesses

- **Offering in place of pushing on a late link looked useless.** Slow was two points cheaper without it. But a node with one slow peer then reported a false gap, so it stays.
- **So did the single timeout for a request that was passed over.** The simulator's withholders withhold everything. One that withholds a single payment would hold it for 2.8 s at each hop.
- **Taking turns at catch-up seemed to buy only 4 s.** Without it, partition.toml costs 1 to 6 points more.
- **We hoped for one principle behind the timers of missed payments, and found none.** Eighteen rules are left there, and each stops a false gap, a delay or a cost.

## Kept

This is the first test that failed. A few fail by a side effect, and their names speak of something else. † marks a test that is new.

| Links and clocks | fails without it |
| --- | --- |
| Messages that name nothing are waste | `Budgets.AStormOfMessagesThatNameNoTransactionEndsTheLink` |
| … but not an outbound peer's `Subscribe` | `Budget.StrangersThatMakeANodeSubscribeOverAndOverCostItNoHomePeer` † |
| Unknown messages don't stand in for `Hello` | `NewerPeer.UnknownMessagesMayComeBeforeHelloButDoNotStandInForIt` |
| A peer that reads no answers is dropped | `HostilePeer.IsDroppedForProvokingAnswersThatItDoesNotRead` |
| Peers that fall silent together are dropped sooner | `Outage.MostPeersThatFallSilentTogetherAreReplacedAfterThreeSeconds` |
| Timeouts grow on slow links | `Distance.ASenderWaitsLongerOnSlowLinksButAFewPeersCannotMakeIt` |
| A clock's leap is believed only later | `Expiry.AClockThatStaysAheadIsBelieved` |
| … and is followed by a catch-up | `Expiry.ABriefLeapOfTheClockLosesNothingAndWhatWasTurnedAwayIsFetchedAfterIt` |

| Wallets and own payments | fails without it |
| --- | --- |
| Few own spends of one nonce | `Admission.OnlySoManyOwnPaymentsWaitAtOnceAndOnlyAFewOfThemForOneNonce` † |
| A limit on waiting payments | `Admission.OnlySoManyOwnPaymentsWaitAtOnceAndOnlyAFewOfThemForOneNonce` † |
| … and on their bytes | `Admission.OwnPaymentsThatCannotLeaveFillTheQueueBeforeTheyCouldOverfillThePool` |
| Refusal when most peers are full | `FullPeers.AWalletIsRefusedOnceMoreThanHalfOfTheOutboundPeersReportNoRoom` |
| Refusal when the upload is congested | `Admission.WalletsAreRefusedWhenTheUploadCannotCarryThemButNotForAFrozenPeer` |
| … but not for another sender's doing | `Settlement.APayerThatChokesTheUploadGetsNoOtherPayerRefused` |
| … nor for one slow peer | `Admission.OneSlowPeerAmongSeveralGetsNoWalletRefused` † |
| … nor for a frozen one | `Admission.ASlowPeerThatThenFreezesGetsNoMoreWalletsRefused` † |
| … nor just after a standstill | `Admission.NothingIsRefusedWhileALinkWorksOffWhatPiledUpInAStandstill` |
| A wait for the usual first hop | `Leaks.ThePeerThatConnectsFirstAfterARestartDoesNotGetTheWaitingPayments` † |
| No fluff while the line is silent | `Leaks.AnOwnPaymentIsNotFluffedBecauseTheLineHasGoneQuiet` |
| Own timers wait for the quarantine | `Leaks.AnOwnTimerThatEndsDuringTheQuarantineChangesNothingThatPeersHear` † |
| A payment that a wrong clock shut out is stemmed again | `OwnPayments.OneThatAWrongClockShutOutOfThePoolIsStemmedAgainAndAgain` † |
| A payment that seems expired is kept | `Expiry.AnOwnPaymentThatSeemsExpiredAtAStartIsKeptForAnHourAndNoLonger` |
| A shelved payment waits before it goes on | `StrandedOwnPayments.AreKeptAndGoOnWithTheFundsAndMeanwhileKeepNoWalletOut` |
| … and starts its stem afresh | `Shelved.AnOwnPaymentLeavesByAStemAgainWhenItsFundsComeBack` † |
| A first hop that swallows is demoted | `OwnPayments.AFirstHopThatSwallowsThemIsSoonPassedOver` |
| … unless the second swallowed too | `Leaks.PaymentsThatNoHopDeliveredDoNotChangeTheFirstHop` † |
| An own fluff is asked about at the first hop | `OwnFluff.IsAskedAboutOnlyAtItsFirstHopIfThatAnswers` |
| … only the asked peer's answer counts | `OwnFluffs.AreNotTakenAsSeenOnTheWordOfAPeerThatWasNotAsked` † |
| … in batches | `OwnFluffs.AreAskedAboutInFewMessagesAndLessAndLessOften` † |
| … and ever less often | `OwnFluffs.AreAskedAboutInFewMessagesAndLessAndLessOften` † |

| Stems and the quarantine | fails without it |
| --- | --- |
| A home node limits each peer's stems | `Budget.AHomeNodePassesOnOnlySoManyStemsOfOnePeer` † |
| A limit on one sender's stems | `Cheats.StemsOfPoorPayersGetNoHonestNodeDroppedForPassingThemOn` |
| Each peer has a share of the embargo | `Embargo.OnePeersFloodOfStemsIsBoundedAndLeavesRoomForAnothers` |
| A stem that its fluff overtook is dropped | `Embargo.AStemThatItsFluffOvertookInTheQueueIsNotSent` † |
| Stems are sorted | `Leaks.BatchesAreNotInOrderOfArrival` |
| Pushed bodies are sorted | `Leaks.BatchesAreNotInOrderOfArrival` |
| Bodies that are handed on are sorted | `Leaks.BodiesAreNotHandedOnInOrderOfArrival` † |
| A sender's second transaction ends the wait | `Quarantine.ARivalEndsTheWaitSoADoubleSpendShowsAtOnceAndAThirdSpendIsNotHandedOn` |
| No wait while most peers are silent | `Quarantine.FourSilentOutboundPeersDoNotEndTheWaitingButFiveDo` |
| No wait with few peers | `Quarantine.ANodeWithTooFewOutboundPeersForWitnessesDoesNotWait` |
| A pushed body is handed on at once | `Quarantine.AnEchoedSenderHandsItsPaymentToOnePeerAndAnnouncesItOnlyLater` |
| … and is not offered to that peer | `Embargo.AStemThatComesBackAsFluffIsNotLaunchedAgain` |
| A home node waits with an offer that it did not subscribe to | `Leaks.AHomeNodeStemsAgainBeforeItFetchesAnEchoThatItDidNotSubscribeTo` † |
| … even one that claims to be itemized | `Leaks.AHomeNodeStemsAgainBeforeItFetchesAnEchoThatItDidNotSubscribeTo` † |

| Offers, pushes and tallies | fails without it |
| --- | --- |
| Many fluffs at once are pushed to one peer | `Fluff.ANodeThatStartsManyFluffsAtOncePushesMostOfThemToOnePeer` † |
| … and so are those on a strained upload | `Fluff.ANodeWhoseOwnStemsHadToWaitPushesAFluffToOnePeer` † |
| Peers that get no push get an offer | `Fluff.OutboundPeersThatGetNoPushAtTheStartGetAnOfferUnasked` † |
| The first subscription reaches back | `Fluff.TheFirstSubscriptionReachesBackToTheStartOfTheLink` † |
| A home node never pushes | `Fluff.AHomeNodeOffersWhatAPeerAsksItToPush` † |
| A link that is far behind gets offers | `Fluff.APeerWhoseLinkIsFarBehindIsOfferedWhatItWouldBePushed` † |
| With few public peers, home nodes offer too | `Budget.StrangersThatMakeANodeSubscribeOverAndOverCostItNoHomePeer` † |
| Remote peers don't push | `Distance.RemotePeersPushNothingButFiveAlwaysDo` |
| … nor those that hear late | `Distance.ANearPeerThatSaysItHearsLateIsPassedOver` |
| Pushes for a former slice are taken | `Tallies.WhatOnlyAHomeNodeHoldsGetsOut` |
| A pusher of spam is demoted | `Spam.OneOutboundPeerOfThreeThatBringsItLosesItsSlicesAndIsAskedForLittleOfIt` |
| Otherwise a demotion takes two peers' word | `Fluff.OnePeerCannotOustTheOtherPushersWithTransactionsThatOnlyItHas` |
| … unless there are only two | `Fluff.OfOnlyTwoPushersOneIsWitnessEnoughAgainstTheOther` † |
| Misses don't count during the first catch-up | `CatchUp.CostsNoPusherItsSlicesForWhatItHadBeforeTheLink` |
| Demotions grow longer | `Fluff.APusherThatFailsAgainIsLeftOutForLonger` † |
| A push that lost a race is excused | `HostilePeer.CannotGetAReturningNodeDroppedByReplayingWhatItsPeersHaveLongHeld` |
| An allowance for requests | `Budgets.AskingForTheSameBodiesAgainAndAgainIsServedAFewTimesAndThenEndsTheLink` |
| … and for offers | `Budgets.OfferingWhatWeHoldAgainAndAgainEndsTheLink` |
| … which also comes back with time | `EntryAllowance.ComesBackSlowlyWithTimeAndQuicklyWithThePool` |
| After a collision both sides name full ids | `Collisions.APeerThatOffersOneTwinIsStillToldOfTheOther` |
| … and those are fetched at once | `Collisions.ATallyExposesTheTwinOfWhatAHomeNodeHoldsInBothDirections` |
| An itemized offer is fetched at once | `CatchUp.CostsNoPusherItsSlicesForWhatItHadBeforeTheLink` |
| A peer that never itemizes is offered what it lacks | `Tallies.APeerThatNeverItemizesIsStillOfferedWhatItDidNotAccountFor` † |
| … and so is one whose tally is empty | `Collisions.ATallyExposesTheTwinOfWhatAHomeNodeHoldsInBothDirections` |
| … or gets a hint, if that is too much | `Tallies.APeerThatLacksMoreThanOneOfferCanNameIsToldToCatchUp` † |
| … or if we are behind | `Tallies.ANodeThatIsBehindAsksItsPeersToCatchUpAndDoesNotOfferThemEachEntry` † |
| A question about a forgotten tally gets a hint | `Tallies.APeerThatAsksAboutAForgottenOneIsToldToCatchUp` † |

| Requests | fails without it |
| --- | --- |
| Strangers share a short head start | `Requests.AHundredStrangersShareOneHeadStartOverAnOutboundPeer` |
| Nobody waits over five timeouts | `Requests.OutboundPeersThatTakeTurnsToHangUpDelayNobodyBeyondFiveTimeouts` |
| Outbound peers are asked first | `Requests.WhenTheAskedPeerHangsUpAnOutboundAnnouncerIsAskedOnTheNextTimerStepAndInboundOnesAreNot` |
| … and then whoever last brought a body | `Requests.AfterATimeoutThePeerThatLastBroughtABodyIsAskedFirst` † |
| A peer that timed out waits | `Requests.APeerThatLeftARequestUnansweredLosesItsHeadStartEvenIfAnotherPeerDelivered` |
| A peer that is answering gets longer | `Requests.APeerThatIsStillAnsweringEarlierOnesDoesNotTimeOut` † |
| … unless it has passed the request over | `Requests.APeerThatAnswersEverythingButOneDelaysItByOneTimeout` † |
| A late answer is not waste | `Fluff.ANodeOnASlowLinkSaysThatItIsBehindAndRecovers` |
| The window shrinks for a late answer | `Requests.APeerThatAnswersLateIsAskedForLessAtOnce` † |
| … and for a timeout | `Fluff.ANodeOnASlowLinkSaysThatItIsBehindAndRecovers` |
| A backlog has a window of its own | `CatchUp.AsksForLessWhenItsAnswersQueueButNotWhenTheyComeFromAfar` |
| A silent peer can't put us behind | `Fluff.APeerThatOffersMuchAndAnswersNothingDoesNotPutTheNodeBehind` † |
| One id counts three times at most | `HostilePeer.AnOfferThatRepeatsOneIdIsNotWorkedOnForEver` |
| Strangers have fewer announcements | `Requests.AStrangerHasFewerAnnouncementsWaitingThanAnOutboundPeer` † |
| Offers beyond the limit are waste | `HostilePeer.CannotCancelARequestThatWasMadeOfAnotherPeer` |
| … but not those that we make up ourselves | `Cheats.ThePeerThatBroughtMuchBeforeALateBlockIsNotBlamedWhenItIsAskedAgain` |

| Recent rejects | fails without it |
| --- | --- |
| Some are checked for forgery | `Spam.APeerThatForgesItIsFoundOut` |
| What a cheat could have planted is not charged | `SetAside.WhatAPeerSentBeforeItHeardOfTheBlockIsNotHeldAgainstIt` |
| What a block lets in is refunded | `Spam.ThatABlockFundsAfterAllNoLongerCountsAgainstItsPeer` † |
| An expiry has them judged again | `Cheats.DecoysThatExpireCannotHideTheSpendThatWasThird` |
| Only those that fit together are fetched | `DeferredRivals.AreAskedForOnlyAsFarAsTheyFitAndTheRestIfThoseDoNotCome` † |
| … and the rest 2 s later | `DeferredRivals.AreAskedForOnlyAsFarAsTheyFitAndTheRestIfThoseDoNotCome` † |
| They are fetched from an outbound peer | `DeclinedFromAStranger.IsAskedOfAnOutboundPeerThatOfferedItTooAndCostsNoCatchUp` |
| If one does not come, we catch up | `RecentRejects.APeerCannotLoseUsAPaymentByBringingItEarlyAndThenWithholdingItOrLeaving` |
| … as for one that was forgotten | `Forgotten.ForLackOfMemoryIsSoughtAtThePeerThatBroughtIt` † |
| … with everyone, if others offered it | `ThirdSpend.ThatWasForgottenWithTheStrangersWhoBroughtItIsFetchedOnceTheOthersExpire` |
| … even before it was last declined | `Forgotten.AfterItWasDeclinedTwiceIsStillSoughtAtThePeerThatOfferedItFirstTime` † |
| An entry that is open again brings hints | `Cheats.WhatALaggingNodeKeptOutOfACatchUpIsHandedOnOnceItsPayerCanPay` |
| So does a reorganisation | `ReorganisationOrder.AReopenedPaymentReachesANodeThatDeclinedItAsSpentOrNeverHadIt` |
| … which also starts a catch-up | `Forgotten.InAReorganisationIsSoughtByASecondCatchUpAfterTheOneThatAlwaysFollows` † |
| … and a second one | `Forgotten.InAReorganisationIsSoughtByASecondCatchUpAfterTheOneThatAlwaysFollows` † |

| Catch-up | fails without it |
| --- | --- |
| Four outbound peers at a time | `CatchUp.BeginsWithHalfOfTheOutboundPeersAndTheOthersWaitAFewSecondsAtMost` † |
| … and inbound ones last | `CatchUp.BeginsWithHalfOfTheOutboundPeersAndTheOthersWaitAFewSecondsAtMost` † |
| … but within 4 s | `CatchUp.BeginsWithHalfOfTheOutboundPeersAndTheOthersWaitAFewSecondsAtMost` † |
| A rest between two | `CatchUp.NeverKeepsAStemOrAFreshTransactionWaiting` |
| None while the pool is full | `Admission.AFullNodeStartsNoCatchUpAndLaterFetchesWhatWasPushedToIt` † |
| … and one afterwards | `Admission.AFullNodeStartsNoCatchUpAndLaterFetchesWhatWasPushedToIt` † |
| What is in flight gets time to arrive | `CatchUp.AsksForLessWhenItsAnswersQueueButNotWhenTheyComeFromAfar` |
| The newest come first | `CatchUp.BringsTheNewestFirstAndThenTheOldest` |
| Strangers can't start a backlog | `FalseBacklog.WhatAStrangerSuppliesIsPassedOnAndTheNodeStaysReady` |
| Not ready while a backlog comes in | `CatchUp.ANodeIsNotReadyWhileSeveralPeersStillSupplyABacklog` † |
| Peers get a hint after a backlog | `CatchUp.JoinsTwoSidesAndTheirNeighboursWithoutNewTraffic` |
| … which waits while we are busy | `CatchUp.AHomeNodeInvitesItsPeersSeldomWhileALongBacklogComesIn` † |
| … but not for ever | `CatchUp.AHomeNodeInvitesItsPeersSeldomWhileALongBacklogComesIn` † |
| A limit on each peer's catch-ups | `HostilePeer.IsDroppedForASecondHelloForSilenceAndForEndlessSurveys` |
| A shared budget for answering | `CatchUp.ManyInboundLinksShareOneBudgetAndAnHonestOneStillGetsItsTurn` |
| … and for asking | `Budget.HangingUpAndDiallingAgainBuysNoMorePassesOverThePool` |
| … which a new link skips | `Budget.ANewLinksFirstCatchUpDoesNotWaitForTheBudgetThatOthersHaveSpent` † |
| … but not by dialling again | `Budget.HangingUpAndDiallingAgainBuysNoMorePassesOverThePool` |

| Missed payments | fails without it |
| --- | --- |
| One that was declined is asked for at once | `RecentRejects.WhatOneBlockBothFundsAndConfirmsIsFetchedForTheShops` |
| Open payments go first | `MissedPayments.ComeAfterTheOpenOnes` |
| Outbound peers go first | `MissedPayments.AreNotFedOnToPeersNorCountedAsOverload` |
| More peers are asked each second | `Gaps.AreExactlyWhatTheHonestPeerLacksWhateverOthersSayAndWhateverTheChainDoes` |
| … even if each denies quickly | `Gaps.AHundredQuickDenialsDelayAPaymentNoMoreThanSilenceWould` † |
| Requests grow | `MissedPayments.RequestsGrowSoThatADistantPeerIsNotSlow` † |
| … and shrink | `MissedPayments.AreNotFedOnToPeersNorCountedAsOverload` |
| A peer that brings nothing is asked slowly | `Gaps.APeerThatBringsNothingIsAskedOnlyAFewTimesASecond` † |
| A peer that delivers is waited for | `Gaps.NoneIsReportedWhileTheOnlyHolderIsSlowAndKeepsDelivering` |
| … and so is one that has finished | `Gaps.APeerThatOnceStalledIsWaitedForAgainWhenItHasAnswered` † |
| Time stops while our line is full | `Gaps.NoneIsReportedWhileFreshPaymentsLeaveNoRoomOnTheLineForTheAnswers` |
| … and while the node is paused | `MissedPayments.ComeAfterTheOpenOnes` |
| Losing all peers starts the search again | `Gaps.ANodeThatLostAllItsPeersInTheLastRoundAsksItsNewOnesBeforeItReportsAny` † |
| A gap does not wait for late links | `Gaps.StrangersThatComeAndGoHideNoInboundHolderAndHoldUpNoGap` |
| … counted from the round's first request | `Gaps.NoneIsReportedWhenANewPeerTakesOverALongFetch` † |
| Peers are told when we have more | `MissedPayments.ReachAHomeNodeWhosePeerWasCutOffToo` |
| A hint also makes us ask again | `Gaps.APeerThatGotThePaymentInABacklogIsAskedAgain` |
| A limit on what a peer is served | `ConfirmedMessages.APeerIsDroppedForTwoRequestsAtOnceOrForAskingTheSameOverAndOver` |

## What is left

- A public node that stays busy for over 6 s sends hints five times a second from then on. Only a home node spaces them out.
- `Gaps.NoneIsReportedWhileFreshPaymentsLeaveNoRoomOnTheLineForTheAnswers` passed at only one of the eleven link speeds that we tried. At 10 and 12 kB/s
  the node reported a false gap.
- Refusing wallets for one slow peer, and not two, halved the p99 on uploads of 0.4 Mbit/s, from 24 to 11 s. But one hostile peer could then refuse them all.

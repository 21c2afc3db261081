# One block with a wild `time` kept all later blocks on a busy chain

**Found by.** An outside check of leads at `a106f72f`.

**How it showed.** One block was dated a year ahead, on a chain that fills a generation in four minutes. After 140 minutes no later file had been deleted.

**Cause.** A generation that is dated ahead of the clock is aged by the later ones. Only those that had lasted five minutes counted.

**Fix.** Each later generation counts for the time that it lasted, up to five minutes. So a single leap of the clock still ages nothing by more than that.

**Cost.** None.

**Test.** `BusyChain.ABlockThatIsDatedAYearAheadGoesLikeAnyOther`.

# A returning home node filled its upload with lists of its own pool

**Found by.** Already known at `3fb37f5`. The review of `3fb37f5` traced it.

**How it showed.** A home node with 1 Mbit/s of upload woke after 200 s, and the chain reorganised while it caught up. Its download could have carried the backlog in 17 s. It took 64 s.

**Cause.** After a reorganisation all eight peers ask for a whole tally, and then for lists. Those filled the upload. The node's own requests waited behind them, so their answers seemed late, and it asked for less and less.

**Fix.** While a backlog is coming in, a home node sends whole tallies and lists at 32 KiB a second. The peers that ask share that equally, so none can take another's turn.
The cost is that such a node hands over its own side of a partition at no more than about 4,000 payments a second, until it has fetched the other side.

On real TCP, an upload of 0.25 Mbit/s was filled in the same way with no backlog at all. Eight pages at once were 4 s of it, so peers hung up, and each new link brought more lists. Thousands of its payments were late.
A home node now starts listing at 12 KiB a second, in small pages. That rises while no queue shows, and falls while one does. The cost is up to about 5 s for the first long list after a start.

With a buffer of only 50 ms, that line drops packets and shows no queue. In the plan `thin` of tests/soak, seed 9402, lists took 20 of its 31 kB a second after a reorganisation.
The download fell to half, and 231 sales were up to 17 s late. The peers wanted nothing that was in those lists. So during a backlog, lists slow to 6 KiB a second once nine pages have led to no request.
A hostile peer can undo that by asking for something.

**Test.** `CatchUp.SpendsLittleOnLists…`, `HomeUpload.ThatIsBackedUpIsNotKeptFullByListsOfThePool` and `CatchUp.OnAThinUploadIsNotHeldUpByListsOfTheNodesOwnPool`.

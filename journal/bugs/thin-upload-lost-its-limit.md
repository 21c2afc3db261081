# A thin upload got no limit, or lost one that was working

**Found by.** A tester of [the fix for longer routes](longer-routes.md), which brought this bug.

**How it showed.** A public node's upload fell to 1 or 0.7 Mbit/s at the normal load. Its own payments took 11 to 16 s, as much as 50 s after the fall.

**Cause.** On real TCP, a full line makes trips of 6 to 8 s. Three of the new rules went wrong there.

- Growth within the first trip counted as a longer route. A queue that grows by a second each second never leaves its first trip. So often no limit was set at all.
- A limit was lifted if the delay went in less than the longest trip. But lost packets make a trip far longer than the queue.
- A limit was given up after ten seconds at its lowest, even if the trip had just fallen from 7.8 to 2.5 s.

**Fix.** No route is taken to be over 3 s long. A delay that goes after more than 2 s under a limit proves that limit. One that has fallen by over 2 s gives the limit twenty seconds, and not ten.
Mending only the last two was tried first. It was not enough: two runs of six were late, and worse than any before.
Never giving up while the delay is shorter was rejected: an unsteady long route would keep its limit for good.

**Cost.** A route that suddenly grows to over 3.2 s brings a needless limit, for up to 20 s at its lowest.

**What is left.** The limit comes some seconds after the fall. At 0.7 Mbit/s, the payments of those seconds take up to 17 s. They were late before the fix for longer routes too.

**Test.** The suite `UploadLimit`. `test_a_public_node_whose_upload_turns…` in tests/known_issues/slow.py shows what is left.

# On long routes, jitter passed for a queue

**Found by.** An outside check of privacy at `a106f72f`.

**How it showed.** With 200 to 400 ms for each message and no fault, simulated spies named 42 to 44% of the senders.

**Cause.** Receipts came up to 400 ms later than a link's best. Public nodes took that for a full upload, and their windows shrank in every round trip. The fluff then took 6 s, which outlasts a sender's timers.

**Fix.** A queue keeps its order, and jitter does not. While writes overtake each other on a path of over 300 ms, the window allows twice the excess for jitter, and 300 ms at most. The fluff then takes 3.6 s, and spies name 10%.
[Waiting for proof](silence-taken-for-a-black-hole.md) alone left 27%, since the deadline came first.

We first allowed that on every long path. A thin upload on a long, steady route then backed up, and two tests of `PublicUpload` failed.

**Cost.** A full upload on such a path may keep up to 300 ms more in its queue. Shorter paths are as before, whatever their jitter.

**Test.** `Teeth.UnevenDelays…`, and `uneven-delays` in `tests/known_issues/slow.py`.

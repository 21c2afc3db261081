# Senders that use Tor overfill small pools

**Found by.** The swarm, on fresh seeds. This bug is open.

**How it showed.** In `swarm --shops --edges` 13000765, payments take up to 14.7 s. Pools hold 0.11 MiB, and the home nodes together send most of that through Tor each second. It fails with each of 20 other dice.

**Cause.** Wallets must leave nearly half of a small pool free, for what other nodes have acknowledged. A payment takes one or two seconds through Tor, and until then only its sender knows of it.
So each sender sees a pool with room, and together they acknowledge more than fits. The recipients are full and drop the rest, until a block makes room.

With pools of 0.25 MiB none of the 20 runs fails, and without Tor none does either. The default pool is thousands of times larger.

**What was tried.** A sender counted its payments on their way several times over, to stand for those of others. At twice, 71 were still late. At five times none was, but 98 were refused while the pool was under half full.
That breaks promise 4. A sender can't know how many others are sending, and telling it would show who pays.

**Test.** `test_senders_that_use_tor…` in tests/known_issues/test_simulated.py.

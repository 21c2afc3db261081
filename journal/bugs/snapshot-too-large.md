# At the normal load, no snapshot was small enough

**Found by.** A tester of the clients.

**How it showed.** A snapshot lists the ids of 70 minutes. At 400 payments a second they take 107 MiB, and got `413`. So nobody could start a new node on a busy chain.

**Cause.** A block could take 64 MiB. That limit was older than the rule of 70 minutes.

**Fix.** It may take 256 MiB, which is enough for about 950 payments a second. A busier chain sends several snapshots, each up to a later height.

**Cost.** The bearer of `chain.token` can make the node hold 768 MiB of bodies, where it was 256.

**Test.** `test_a_snapshot_holds_the_ids_of_seventy_minutes_at_the_normal_load`.

# A repair of the pool trusted the clock, and overlooked lost segments

**Found by.** Not recorded.

**How it showed.** A pool that was repaired while the clock was behind could show an id twice. One that was repaired while it was ahead stayed closed until the time that it had shown.
A pool that lost a whole segment along with its manifest did not know it, and could show those ids again.

**Cause.** A repair keeps out whatever may be a lost entry, until the lost ones have expired. Only the clock said when that was. And only the manifest said which segments there had been.

**Fix.** The manifest now notes, for each segment, a minute by which its entries expire. That is on disk before the entries are. A repair uses it, and no clock.
The manifest also has a spare copy, `pool-spare-manifest`. 
If both are lost, the files that are left are those of a node that stopped earlier, and nothing says how much later it ran. At first the clock decided, so a slow one could still show an id twice.
A review of the known issues pointed out that a damaged folder may be refused. Such a pool now stays closed until the operator removes it, where it used to open after 70 minutes. The node still sends its own payments.

Each change of the manifest takes two more syncs. There is one more change about every ten minutes, and a reader of the pool waits for it.

**Test.** The `PoolRepair` tests, and `PoolDamage.APoolThatLostASegmentAlongWithItsManifestKnowsThatItLostEntries`.

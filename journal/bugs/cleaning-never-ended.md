# With a key in many watches, an idle node rewrote its events without end

**Found by.** An outside check of leads at `a106f72f`.

**How it showed.** With 100 watches and 30,000 open sales, the node wrote over 100 MiB a second long after the last payment.

**Cause.** The log was allowed 384 bytes for an open sale, whose record takes 64 for each stream. So it was too large whatever cleaning did. Old versions of a record were copied too.

**Fix.** Only a record's last version is copied. A large one that has been copied adds twice its size to what the log may take, for as long as that file lasts. So one round ends the cleaning, for open and confirmed sales alike.

**Cost.** A restart may cause one more round.

**Test.** `Cleaning.EndsThoughEachOpenSaleIsInManyWatches`. The first reproduction trips over the spares' names as it words its result. With those left out of that one line it passes, and a second reader found it as strict.

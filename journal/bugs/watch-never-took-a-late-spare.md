# `Watch` never took a spare that got each block a little later

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** The node that was read lost its peers, but still got blocks. The spare got them 3 s later, and had the sale. Nothing shipped.

**Cause.** A spare was tried only once it had the newest block that had been read, and each page of the useless node moved that on.

**Fix.** It need only have a block at which the reader was caught up, at least 5 s earlier. Nothing ships from it until it has the newest, as before.

**Cost.** A change to a spare that turns out to be stuck, which is undone after 5 s.

**Test.** The episode `it_is_cut_off_and_the_spare_lags`, which random episodes have too.

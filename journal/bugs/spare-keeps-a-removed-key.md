# A spare keeps a key that was removed just before a restart

**Found by.** A reading of `Watch`.

**How it showed.** After a change of nodes, a later payment to a removed key was reported. The payment was real, and no sale was missed.

**Cause.** A spare must keep the key for 15 s after a sale, and only the program's memory says that it is to go.

**Fix.** After a restart, `Watch` learns the recent sales again from the node that it last read. Those of their keys that `keys()` lacks are now removed at the spares, 15 s later. A key that has just been added has no such sale.

**Still open.** The key had no sale, or one over `depth` blocks old, and the spare was down or behind from the removal until the restart. Or the node that was read has gone too. Three cures for that were weighed, and none was built.

| cure | why not |
| --- | --- |
| At a start, remove all keys that `keys()` lacks | A key that another process has just added would go too, and its sale would be missed in silence. |
| Hide the events of such keys | A payment that came before the removal, and was not yet read, would be hidden too. |
| Keep pending removals in the cursor | It needs whole keys, so it would grow with the shop. |

**Cost.** One more call of `keys()` after a restart.

**Test.** `test_a_spare_drops_a_key_that_was_removed_just_before…`. `test_a_spare_that_was_down_drops_a_key…` is expected to fail.

# A spare keeps a key that was removed just before a restart

**Found by.** A reading of `Watch`.

**How it showed.** After a change of nodes, a later payment to a removed key was reported. The payment was real, and no sale was missed.

**Cause.** A spare must keep the key for 15 s after a sale, and only the program's memory says that it is to go.

**Fix.** None yet. Three were weighed, and none was built.

| cure | why not |
| --- | --- |
| At a start, remove all keys that `keys()` lacks | A key that another process has just added would go too, and its sale would be missed in silence. |
| Hide the events of such keys | A payment that came before the removal, and was not yet read, would be hidden too. |
| Keep pending removals in the cursor | It needs whole keys, so it would grow with the shop. |

**Cost.** None.

**Test.** `test_a_spare_drops_a_key…` is expected to fail.

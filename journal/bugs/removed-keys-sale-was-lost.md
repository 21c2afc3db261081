# After a change of nodes, a removed key's sale had neither an end nor a gap

**Found by.** An outside check of the clients at `1e7d734a`. [The first fix](lagging-node-dropped-keys-early.md) left this part.

**How it showed.** A spare was down while a key was added, paid and removed. The reader restarted, and later changed to that spare. It never heard whether the sale was confirmed.

**Cause.** Only the first node knew the key.

**Fix.** `Watch` keeps a table of the sales that may still change. After a change of nodes, it gives the new node each removed key whose sale that has not told, and takes it away again once it has.
After a restart it reads the table back from the node whose cursor it has. If that node is gone, eight digits of each key in the cursor show whether one is missing, which is then a gap.
The cursor also says whether that check is still to come, since an outside check at `5e6c3161` restarted the reader just before it.

| what else was weighed | why not |
| --- | --- |
| Giving every node all such keys again | Later payments to them would be reported, and each addition causes `late-key`. |
| Whole keys in the cursor | It would grow with the shop. |
| A count or a digest in the cursor | New sales would hide a missing one, or spoil the match. |

**Cost.** Memory for each such sale, and one more read from a height after a restart. A reader with over 32 such keys gets a gap, perhaps needlessly, if it restarts and loses its node at once.

**Test.** `test_a_removed_keys_sale_is_followed…` and `test_a_restart_at_a_spare_that_has…`.

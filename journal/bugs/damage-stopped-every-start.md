# One damaged byte in the ledger or the events stopped every start

**Found by.** Already known at `a106f72f`.

**How it showed.** The node would not start until the operator removed those files, so its acknowledged payments stayed in its outbox. Damage in a full file of events was worse: each start passed, and the node stopped whenever it read that record.

**Cause.** Neither has a copy, and recovery could only take a file whole or refuse it. A start reads only the index of a full file.

**Fix.** [One loop](../../src/store/repairs.hpp) now starts the store and mends what it finds. A record of up to 4 KiB with one wrong byte is put right by its checksum. After worse damage the node does what it used to ask of the operator: it resets the ledger, or gives up the events. Both are logged, and shops get a gap.
The files are renamed, under a note by which the next start can finish that. A running node that finds damage cuts off that file's index, so the next start finds it too.

Keeping the rest was weighed. A ledger without one block would call that block's payments `replaced`. In the events nothing says what a lost record was, and a watch that lacked a list of keys would miss sales in silence.
The first version took an operator's file with a name like `events-2026010112` for damage, and would have deleted everything. That still stops a start.

A check of this fix found two more faults. A read error of 0.3 s made it delete sound files. So reads are now tried again for 10 s, and nothing is deleted.
And a chain without hashes went on with a snapshot that it had begun for the old ledger. The node took it, and called funded payers `unfunded`. It now refuses any without a parent.
Two milder rules were tried: going by its `since`, and refusing only the first post. Each let a stale snapshot in.

A part of a snapshot is not given up. The last part does not count the others, so the snapshot would be taken without it. The API would need an answer that has the chain send every part again.

**Cost.** A bad sector in the ledger costs a snapshot. One in the events costs all streams and watches, as does a read error that passes only after 10 s. The old files keep their room until the operator removes them. A chain that names no parents must give zeros as one, or wait for the operator.

**Test.** tests/process/test_repairs.py, and the suite `Repairs`, which damages random files and cuts the power during the repair.

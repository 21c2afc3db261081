# A program that died as `pay` returned paid twice

**Found by.** An outside check of the wallets at `a106f72f`. One at `1e7d734a` saw the same moment in the command line.

**How it showed.** After a kill or a disk error at the call's last sync, the same call paid again.

**Cause.** The book said "finished" before the caller knew.

**Fix.** An order may have its caller's id, which is paid once whatever the book says of the telling. An error at the last save is raised only if the next call would still find the order unfinished.

Without an id, one note can't do. A program that dies just after the last write leaves the same disk as one that went on. The first one's retry and the second one's new order are the same call, and need opposite answers.
So there are two notes, one before the return and one after it. With neither, an equal call is a retry. With both, it is a new order. With only the first, the wallet refuses it and lists the order as unfinished.
Programs were always told to pass that list back when they start, so they go on by themselves.

| wallet | the second note |
| --- | --- |
| The command line | The line `reported`, after `printed`. It is the last act, and losing it only causes a refusal, so it has no sync. |
| Python | The removal of a file. A thread does it after a second, or at a clean exit once `stdout` is flushed. The file is locked meanwhile, so other programs can tell a caller that lives from one that died. |
| TypeScript | A save from a timer, which can fire only after the caller has run. The call keeps its turn until then. |

| what else was weighed | why not |
| --- | --- |
| Taking the equal call for the retry | A real second order would be reported, and never paid. |
| Waiting for a later call or the exit | A service that is killed days later, even by `SIGTERM`, could not pay next week's equal order. |
| Refusing only once | A loop of retries would pay twice. |
| Refusing every equal order without `again` | It stops programs that follow the last release's guide. |
| A second note in Python's book | It needs the book's lock at the exit, and another program may hold that for minutes. |

An outside check at `5e6c3161` showed that some sound programs never make the second note: they close their storage at once, or end by `exec`. Each later run then stopped at an order that nobody could prove any more.
So the doubt ends with the payment's expiry, unless the wallet knows that the last sync never ended. Python knows that from one unsynced byte.
TypeScript has no write but `setItem`. One that is killed inside its last leaves the same storage as one that closes it afterwards, so a late retry there can only pay again or stop such programs. It pays again, as it did before.
That check also had an exit tear the late write of an asynchronous storage, which emptied the book. That note now has a name of its own. Such a storage that ignores names gets neither note, and so no protection.
A further check followed the refusal's advice after the expiry, and paid twice: the id was kept only while the doubt lasted. It is now saved before anybody is told it.

A caller that dies after the second note has had its answer. If it had not saved that, only an id helps: the wallet can't see the caller's disk. For the command line, that includes the microseconds between its last write and its exit.

**Cost.** Each id stays in the book. Without one, TypeScript saves once more, as it does for every order in a browser. A program that dies within the moment, but has had its answer, gets a needless refusal.

**Test.** `test_a_kill_at_any_sync…`, `TestAProgramsEnd`, `test_an_order_whose_page_died…` and `test_a_disk_error_is_raised_only…`. The model now kills calls without ids at every sync.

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
In TypeScript, a program that is killed inside its last `setItem` leaves the same storage as one that closes it afterwards. So a late retry paid again, and a further save would only have moved that moment.
Under Node.js the wallet now has a second place to write, as Python has: an empty file in the user's state folder, made before the last save and renamed once the caller has run.
A kill then leaves a doubt that never lapses, and a closed storage leaves none. If the file is lost, the storage decides as before. Taking a lost file for a kill would have stopped sound programs in containers for good.
That check also had an exit tear the late write of an asynchronous storage, which emptied the book. That note now has a name of its own. Such a storage that ignores names gets neither note, and so no protection.
A further check followed the refusal's advice after the expiry, and paid twice: the id was kept only while the doubt lasted. It is now saved before anybody is told it.

**Cost.** Each id stays in the book. Without one, TypeScript saves once more, as it does for every order in a browser, and syncs its state folder. A program that dies within the moment, but has had its answer, gets a needless refusal.

**Test.** `test_a_kill_at_any_sync…`, `TestAProgramsEnd`, `test_a_program_that_closes_its_storage…`, `test_an_order_whose_page_died…` and `test_a_disk_error_is_raised_only…`. The model kills calls without ids at every sync, and retries at any later time.

## What no wallet can tell

Take the wallet's last write in a call that succeeds, wherever it is put, and two runs that are alike up to there.

- In one, the caller saves the answer. Later it makes a new order with equal terms, which must be paid.
- In the other, the caller is killed or fails before it has saved the answer. Later it retries, which must pay nothing.

The wallet wrote nothing in between, so its files are the same. So are the chain and the second call. One answer serves both, and is wrong for one.
Refusing both is safe, but then no equal order is ever paid, and the last release's guide promises that one is once the first is confirmed. `again` does not help, since a retry repeats it.
Only the caller can part the two, and the id is how it does so. A later last write narrows the moment, but the caller's own save can always come later still.

The same holds one step earlier. A Python program that calls `os._exit` or `exec` just after the return runs no more of the wallet's code, like one that is killed there.
`a106f72f` paid the next equal order of both. Now both are refused until the expiry. That is a loss to the first kind, and it was kept: the refusal names its way out, and a second payment has none.
So it does for a TypeScript program with no lasting state folder.

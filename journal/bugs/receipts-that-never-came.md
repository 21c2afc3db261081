# Payments hardly left where one system call was refused

**Found by.** An outside check at `a106f72f`, with a seccomp filter.

**How it showed.** Where `ioctl(SIOCOUTQ)` failed, 773 of 2,000 acknowledged payments had not got out after 30 s. The node stayed `ready`.

**Cause.** The relay keeps only so many bytes on their way, and that call tells it which have arrived. After an error, none ever had.

**Fix.** If the kernel won't say, a write counts as arrived once the kernel has taken it.

**Cost.** On such a system the node can't keep its upload's queue short.

**Test.** `Receipts.AreGivenEvenIfTheKernelWillNotSayWhatIsOut`.

# An edited wallet paid twice

**What happened.** A wallet's file that was saved with CRLF or with trailing spaces still gave its key, but lost its history. The same command then paid again.

**Why.** Each line ends in a full stop, so that a write which a crash cut short can be told from a whole one. The reader took *every* line that it did not understand for such a write.

**The fix.** A line is blank, whole, the start of a whole line, or an error that stops the command. A start is passed over with a note.
A line that has lost only its full stop counts, since its payment may have gone out. Each payment is checked against a later line that has its id, or else against its signature.
A test changes each character of an unfinished payment's line in six ways, and none loses it in silence.

Deleting the line of an unfinished payment can't be noticed, nor can restoring an older copy. Only a second record elsewhere could show that.

## Two more ways to the same end

- With standard output closed, the wallet's file got its number, and the report was printed into it. Programs now fill the first three numbers before they open anything. A node's log could have gone into its data folder in the same way.
- An order that was repeated with a higher `--fee` was a new order, since the first had been reported. It now needs `--again`. That also holds once the first is confirmed, since whoever raises the fee has not seen that yet. So does a lower fee, which corrects a typing error.
  A repeat with no change still pays again, as documented: a script may pay one amount many times.

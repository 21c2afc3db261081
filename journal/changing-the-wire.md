# Changing the wire

## The problem

The greeting had one version byte, which had to match, and any message of a new type ended the link and got its sender kept out.
So the first release to change anything would have split the network in two. A message's type byte was also its place in a C++ variant,
so removing one type renumbered all that followed.

## What we chose

[docs/protocol.md](../docs/protocol.md#changing-the-wire) has the rules. Nothing here was measured: the cost is 1 byte in the greeting and 4 in `Hello`.

| choice | the alternative | why |
| --- | --- | --- |
| A range of versions in the plaintext greeting | A version in `Hello` | A version may have to change the framing or the cipher, which come before `Hello`. |
| Both whole greetings go into the keys | Only the agreed version | Someone on the path could lower both ranges to the same old version, and the keys would still match. |
| 32 feature bits, and unknown bits are ignored | Lightning's pairs of optional and required bits | Raising the lowest version already says "required". |
| A known message must parse exactly | Ignoring extra bytes at its end | Every message keeps one encoding, which the fuzzer checks. Some messages end in a list with no count. |
| An unknown message is waste, by its size | Free, as in Bitcoin | A stranger could send them without end. |

An unknown message shows that a greeted peer is alive, since a newer node sends no keep-alive while it has other things to say.
Before `Hello` it does not, or a peer could hold a link for ever without greeting. It never makes a peer useful, so it saves nobody from eviction.

## What this does not do

Nobody is authenticated. An attacker on the path can still be the peer to both ends, in the lowest version that each accepts.
Binding the greetings stops only one who edits bytes and passes them on.

There is one version and no feature yet. The tests give the two ends different ranges and bits, and check what the link agrees on.
No code branches on either so far.

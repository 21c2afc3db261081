# Peers date a home node's questions

## The problem

A home node saw only round trips, and guessed which direction was full. It guessed wrong both ways.

- [Beside another program's upload](bugs/upload-next-door.md) it took an idle download for too thin, and payments took a minute.
- When its own wallets filled a thin upload, pushes lagged, since TCP's acknowledgements waited there. It took that for a full download, and [sent more](bugs/wallets-overfill-an-upload.md).

## The options

| the evidence | outcome |
| --- | --- |
| None: never call a line too thin | Tried before. The slowest payment took 36 s, and lines that really are too thin lose their links. |
| End the pushes, and see whether the delay stays | Not built. Draining the line and widening the windows again takes more than the promised ten seconds. |
| Receipts from the kernel | They are round trips too. |
| The dates in pulses | Those come only under heavy load, and older nodes would take further ones for lag. |
| **The peer says when a question reached it** | Chosen. It is [one small message](../src/relay/links/one_way.hpp), and needs no agreed time. |

## What follows from it

One state, *slow upward*: the way up takes half a second, at most peers. In it every peer pushes, and none is told to skip ahead or loses its place for a first failure.
Both ends allow longer silences. The line is too thin only if it has long brought much too little. Apart from that state, the way up no longer narrows the windows of requests.

These are single runs on real TCP, of 24,000 payments, five at a time on four cores. The design was tuned on them.

| beside two uploads, with 2 s of queue | over 10 s | the slowest |
| --- | --- | --- |
| Before, at `831a808e` | 19,384 | over 62 s |
| With no dates: never too thin, and windows that never narrow | 1,216 | 40 s |
| With no dates: never too thin, all push, and none skips | 150 | 13.1 s |
| Both of those | 365 | 29.3 s |
| Dates, all of the above, and longer silences. Three runs, one with discovery | 0 | 6.5 to 6.6 s |

## Wrong guesses

- **That the windows of requests were the rest of it.** The pushes kept up. The tail came from *links*: one lost packet is 5 s of silence on such a line, so peers hung up, and their shares went with them.
- **A trial of the pushes for 20 s**, and then the delay on the way down as proof. When round trips grew to 1.5 s, BBR still stood still for 3 s in every ten, on all links at once. That passed for proof, and payments took 21.6 s.
- **Too thin below 60% of the traffic.** BBR brings hardly more in its first seconds on a longer route. One run of two took 32.6 s. The share is now 40%.
- **That dates would cure a download that suddenly fills.** They come every 2 s, through the very queue that they measure, and the refusals come in the first second.
  Demanding proof that the *download* is full raised them from about 100 to about 600 in `too-thin.toml`. So only proof that the upload is full counts.
  Widening the upload's window by the delay on the way down changed nothing. Granting own stems their room as soon as offers outran bodies left nine seeds of twelve with refusals, against eleven, and made one late.

## What it costs

- A date is 24 bytes. At the usual load that is about 100 bytes a second for a home node, and on an idle network three.
- On a slow way up, a dead link is dropped after 15 s and not 5. Its share moves after 5 s.
- Any dialler can claim a distance, and so be silent for up to 18 s. It could as well send keep-alives.
- Most of a node's peers can feign a slow way up. All then push equal shares, and one that withholds keeps its share for 10 s. Offers and tallies still cover it.
- Peers of earlier releases send no dates and allow no longer silence. Among them, only a long route counts as slow.

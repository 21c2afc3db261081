# Where the state machine ends

## The problem

One body of protocol code has to run in a real node and, 14,000 times over, in a simulator that makes 700,000
deliveries a CPU-second. That is 1.4 µs for a delivery, everything included. Hashing one 300-byte payment takes about
half of that, and checking its signature 52 µs. So the boundary decides whether the simulator can run the code that
ships at all.

## What crosses it

| in | out |
| --- | --- |
| the time, with every call | one deadline |
| a link came up or went down | drop this peer |
| a decoded message | a message, **when the shell asks for one** |
| a wallet's bytes | accepted, or refused with a reason |
| the outbox or the pool has synced | save, retire, acknowledge |

The pool and the signature check are interfaces that the relay calls, not events.

## The choices

**Messages, not bytes.** With bytes at the boundary the simulator would copy, parse and hash every body at every node.
So messages cross as values, and bodies in them are shared. The risk is that simulated sizes drift from real ones; the
codec therefore describes each message once, and the same description writes, reads and counts. On small.toml the
first simulated run gave 115.5% home overhead and the first real one 114.6%.

**The pool is called, not messaged.** An offer of 30 ids needs 30 look-ups before anything can be answered. As events
that would be a state machine inside the state machine. The price is that `Pool::body` may touch the disk from the event
loop, which a cache of recent bodies keeps rare ([store.md](store.md)). Virtual calls were expected to be too slow, and
templates were the fallback. They were not needed: the first profile was flat cache misses ([simulator.md](simulator.md)).

**Output is pulled.** A peer has a cursor into the pool's log and four flags, one for each lane, and its next message is
made when its link has room. A frozen peer then costs no memory, and a stem overtakes a catch-up by being in an earlier
lane. Only small control messages queue, up to 512 KiB.

**One message a frame.** Packing several would save 19 bytes now and then, but nearly every frame is a timer's one batch.

**The fluff knows nothing of stems.** `Fluff` has no way to ask what is held, so no request, offer, tally or catch-up can
answer differently for a held stem. Even the embargo is not cancelled when a transaction reaches the pool; it looks when it
fires. That also keeps a hash look-up out of every delivery.

**Liveness is inside.** Keep-alives and timeouts could have been the sockets' business, but then the simulator would have
needed its own, and partitions are where the promises are hardest.

## Wrong guesses

- That one random generator would do. The embargo's draws shifted the fluff's salts and timers. Nobody could have used
  that, but it made "holding a stem changes nothing" untestable. The stem has its own stream ([bugs/first-bugs.md](bugs/first-bugs.md)).
- That dialling could wait for peer discovery to be interesting. With spares and a partition it already decides whether the
  network ever heals.

Nothing here was built both ways; the figures above are the arithmetic and the first measurements.

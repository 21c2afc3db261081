# Every tuning constant in one header

**Problem.** `settings.hpp` claimed to hold every tuning constant, and held a fifth of them. The rest were spread over some thirty files,
many with no reason given. The same quantity had several names: the 2 s that a payment takes to spread had three. So changing one
timer meant finding by hand the others that depended on it.

**Decision.** [tuning.hpp](../include/larkspur/protocol/tuning.hpp) holds them all, by subject, each with its reason. `Settings` takes its
defaults from there. The header begins with seven facts about the network, such as the peak rate and the two promised times. Buffers are
sized as so many seconds of the peak, and quorums as shares of the outbound links. It includes only `<bit>` and `random.hpp`.

A test in `tests/tree` fails on a numeric constant or a literal time anywhere else in the relay, and on a constant that has no comment
or no use. It does not see a bare number in an expression, such as the 3/4 by which a request shrinks. A few of those remain.

**Count.** `scripts/count-constants 5504196 ff19be7 HEAD`. A constant is independent unless its value is made from another.

| | named | independent |
| --- | --- | --- |
| `5504196` | 157 | 149 |
| `ff19be7`, after the new requests and missed payments | 174 | 168 |
| with this change | 143 | 117 |

That is 21% fewer independent constants than at `5504196`, and the aim was a quarter. Two of those that left are Larkspur's fee rules, which
moved to `src/chain`. Each row includes about a dozen that nobody would tune, such as `kNever`.

Most relations were found by reading what a constant is for. The values were first chosen by hand, so a relation says how they should
move together, and not how they were measured. A size that is rounded up to a power of two also fits a range of times.

**What changed in value.** Only two, so everything else left the simulator's output identical.

- A home node follows an offer that it did not subscribe to after 3.9 s, where it was 4 s. That is both of a sender's embargoes.
- An upload counts as strained for 4 s, where it was 5 s. A stem queue already had 4 s to clear.

On 1,400 nodes, `normal.toml` and `hostile.toml` gave the same times and bytes before and after, and 300 swarm seeds broke no promise.

**Not merged.** The head start of inbound requests (200 ms) is nearly the usual round trip (220 ms), but it was measured by itself in
[requests.md](requests.md). Several waits are 1 s or 4 s for unrelated reasons. Tying those together would lower the count and mislead
the next person to change one.

**`src/peers` keeps its own constants**, about 65. Finding peers is a separate state machine that shares no timer with the relay. It is made of small
classes, and most constants belong to one of them and stand beside it. [discovery.md](discovery.md) has the measurements.

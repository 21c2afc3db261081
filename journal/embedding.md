# The installed library, and a chain that we did not design

**The problem.** Nothing was installed, so another chain could adopt the relay only by forking it. And an interface that has been tried
only on its author's chain proves little.

**One archive.** `cmake --install` installs `liblarkspur.a`, made of the objects of the seven modules that know no chain. We weighed
exporting each module's own archive, and did not build it. That would install `libnode.a` and `liblink.a`, and make the list of modules a
part of the interface. We also chose static over shared, because the headers have classes whose layout will change before 1.0.
The public headers include only the standard library. Boost, fmt, spdlog, toml++ and xxHash are needed only to link.

**Stellar as the second chain.** It has accounts, sequence numbers and time bounds, so it fits the header. Everything else differs. It is
big-endian, its layout varies, its hash is SHA-256 over a network passphrase, and that hash leaves out the signatures. Stellar's own
JavaScript library signs and hashes every payment in the tests, so the example can't pass by agreeing with itself. It took 301 lines
(`wc -l examples/stellar/*pp`), of which 174 parse XDR. It needed no change to `Chain` beyond what was planned for it.

**An id that leaves out the signature.** Anyone can make a forgery with a real payment's id. Three things must hold.

| what | test |
| --- | --- |
| A forgery that comes first does not keep the real payment out. | `test_stellar.py` sends it in four ways, and then the real one in five. |
| A forgery that comes second replaces nothing, and is not acknowledged. | `test_stellar.py` |
| What becomes of a forgery does not show whether the node holds the real stem. | `ForgedId` in `tests/relay` |

The signature's four-byte *hint* is covered by neither the hash nor the signature. A peer could spoil it on the way, and every pool behind
that peer would hold an envelope that Stellar refuses. So the example checks the hint, and the guide warns of such bytes.

We broke things on purpose to see that these tests can fail. Claiming `id_covers_all_bytes` failed one test, skipping the signature failed
three, and skipping the hint failed one. Making the relay skip a stem whose id it is relaying failed the test of the third row.

**A wrong guess.** We first tested the third row on a real node with no outbound peer, and it failed. The node was right. With no next hop it
ends a stem at once, and it need not check a copy of what is in its pool, which is public. Whether a real node still holds a stem depends on
a coin and a timer, so that test moved to the fake clock.

**What does not fit.** Stellar allows any upper time bound, and its wallets often choose less than five minutes. The relay takes 5 to 60
minutes on every chain, and refuses the rest. It also has no notion of a transaction that is not valid yet. We left both as they are.
Catch-up is organised by minute of expiry, and the promises were measured only for that range.

**The guide is tested.** `test_embedding.py` takes the code and the commands from docs/chains/embedding.md itself, and builds them against a prefix
that has been moved since it was installed.

## An independent reader

A reader with only the guide and the installed headers wrote a third chain: big-endian, with ECDSA signatures, ids that leave the signature out, and a policy of its own.
It took 68 lines, compiled the first time, and relayed on five nodes through a conflict, a block and a crash. Nothing stopped it.

It was misled in four places and had to guess in eight. The worst was that the quota example invites a balance check that looks at one transaction only. The guide now answers all twelve.

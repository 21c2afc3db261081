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

## A mempool for another chain

The policy for balances and nonces was 2,000 lines in no public header. So another chain got `404` for `best` and `fees`, no pledges, and a pool that anybody could fill.
The guide had a table of seven jobs instead.

| option | verdict |
| --- | --- |
| Install the policy's headers | Rejected unbuilt. They include Boost and our own containers, and each tuning of them would be a change of interface. |
| A function that makes the policy | Rejected unbuilt. A chain would still write `is_spent`, name four fields, and add the page of fees and the refusals. One that forgot `checks_accounts` would fund everybody in silence. |
| A base class, `AccountChain`, for which `run_node` has an overload | **Chosen.** Its header has one class and two functions. `LarkspurChain` derives from it, so every test of our own chain tests it too. |

The policy knew one thing of Larkspur's format: that the smallest payment has 163 bytes. That decides which nonces a balance can reach, and when a block is full. It now asks the chain.
With 163 left in, the model test fails for chains of 40 and 250 bytes, and the tutorial's chain leaves a note of 161 out of a block that has room for it.

That made three divisions by a constant into real ones. `store_pool_bench FOLDER 10000 3 2` gave these microseconds for a payment, old and new in turns on a busy machine:

| version | runs | admitting: mean (worst) | confirming: mean (worst) |
| --- | --- | --- | --- |
| Before | 4 | 1.83 (1.95) | 1.78 (1.86) |
| With three divisions | 4 | 1.85 (1.86) | 1.82 (1.86) |
| Before, again | 5 | 1.90 (2.01) | 1.85 (1.94) |
| With one, as it is now | 5 | 1.78 (2.02) | 1.77 (1.90) |

All of those differences are within the noise. The least fee stays one coin for each byte, since a chain can choose its unit.
The policy's files stay in `src/chain`, and the archive leaves out the three that know Larkspur's format. A test of the tree keeps them apart.

A wrong guess: that a tutorial which passes its test works for a reader. The test pastes every block at once. With a pause of two minutes before the payment,
the node took its ledger to be old, and the loop that waits for the pledge never ended. The tutorial's nodes now have a longer `--block-timeout`.

# Why each limit stands

**Problem.** A bug can hide in [the list of limits](../docs/limits.md), since nobody tries to cure a limit. So each was asked for its proof, or else for the choice that causes it.
Most proofs have one form. Two runs give the program the same inputs, and no one answer is right in both. Limits that link to their own argument are not repeated here.

## Proofs

| limit | why no design ends it |
| --- | --- |
| The promises have exceptions. | A node that is cut off, or whose line carries less than is paid, can't be sent every payment. A node that can't send must refuse, or break the deadline. |
| An empty disk relays nothing before its first block. | Keys are free. With no accounts, a funded payment and a made-up one look alike, so to relay one is to relay any flood. |
| A wiped or restored node delivers payments again. | Its disk is that of a node that has never had them, and that node must deliver them. |
| A node can't know of money in a block that it lacks. | Its inputs are the same whether or not that block exists. |
| Nothing expires in a halt. | The next block may be dated just after the last, and confirm the payment. [The options](block-time.md) have what a clock's word cost. |
| A new disk's first block may be old. | [The proof](block-time.md#a-new-disk). |
| Without a chain, a clock can't be checked. | Only peers are left to ask, and they may lie. |
| A first hop, or the line, can show who paid. | A node that was sent nothing and sends a payment has made it. Only cover traffic would hide that, and the promises cap the traffic. |
| Somebody on the line can pose as an unpinned peer. | The node knows nothing of that peer which the impostor could not present too. |
| A light wallet can check nothing (W14, W15). | [The proof](order-ids.md#what-no-wallet-can-cure). |
| A backup can pay an order again (W53). | Back the file up. In one run, order A is then paid from it. In the other, an equal order B is. Restore the file once nodes have forgotten that payment, and ask for A. The file, the account and the call are the same, and A must be paid in just one of them. Giving up is such a later act too: [two rules](order-ids.md#a-restored-file-could-not-finish-an-order) would end W53's own story, and leave this one. |
| Shipping early needs every maker. | The cheat gives the rival to the one that has not signed, and that one makes the next block. A relay can't make consensus refuse it. |
| A pledge trusts the makers. | A maker that breaks its word at the block has sent the same sheets as one that keeps it. |
| A pledged payment can't be cancelled. | That is the promise to the shop. |
| Under an open ledger, anyone can fill the pools. | A payment costs nothing, and a flood's payments look like any others. |
| Traffic can't be capped. | The second promise has every node get every payment. |
| A disk can lose both copies. | [What is left](bugs/lost-last-batch.md) is the disk of a node that never had them. |
| Own payments fill the disk while `final` stands still. | The interface keeps each verdict until an hour after it is final. So their number has no bound, and each takes at least the bits of its id. Dropping the bodies would put that off about tenfold, and was not built. A short disk refuses wallets, and loses nothing. |
| A shop that was away can get `too-old`. | Payers choose how many events there are, and the shop how long it is away. The disk is finite, and the shop is told. |

## Choices

| limit | what the other choice costs |
| --- | --- |
| No node keeps a history. | 10,000 payments a second are 260 GB a day. A relay's disk would be a chain's. |
| Sheets show that a node has a shop. | To send them to every node costs each [a fifth more traffic](pledges-in-the-lab.md#figures). |
| A hostile peer costs a second, and 2 GB a day. | An honest peer that is far away or unlucky looks the same for that long. [The budget](one-budget.md) has the figures. |
| The ledger, the events and the pool have one copy. | A second doubles the writes, and peers and the chain can give them back. |

## What was no limit

The list said that readers are not told when damage to a pool file [passes for a torn write](computed-states.md#after-damage). But each start notes where the log then ends, and any cursor beyond that gets `unknown-cursor`.
So a reader that was shown a lost entry is told, and any other has missed nothing. Only the operator's log is silent. The line is gone.

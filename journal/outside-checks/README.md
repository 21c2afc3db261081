# Checks from outside

Each check records what clients send and get back while real nodes fail under load, and holds that against [the list of promises](../../tests/promises/LIST.md).
*Held* means only that its runs saw no breach. *Not checked* means that none of them tried it, though the project's other tests may.

| check | what it covers |
| --- | --- |
| [The first four](first-four.md) | Every promise on the list, up to `856c1bd` |
| [The fifth](fifth.md) | The same at `542497d6`. It broke several that had held. |
| [The sixth](sixth.md) | The same at `9aecbae1`, and so did this one. It is the last with a result for each. |
| [The seventh](seventh.md) | The rewritten store: records, snapshots, the chain's time and the upgrade |
| [The eighth](eighth.md) | Heavy load, threads and cold entries |
| [The ninth](ninth.md) | Gateways, replacements, watches and best blocks |
| [The tenth](tenth.md) | Deadlines with gateways and first hops, and old nodes beside new |
| [The core](core.md) | Quiet links beside hostile nodes, delay and loss, and resets of the ledger, at `1e7d734a` |
| [The clients](clients.md) | Power cuts under the wallets, TypeScript's readers, and light wallets behind proxies, at `1e7d734a` |
| [The wallets' fixes](wallets-fixes.md) | Order ids, and older wallet files |
| [The fixes for shops](shops-fixes.md) | `Watch`, posts of blocks, the token, and the store's forks and short disks |
| [The relay's fixes](relay-fixes.md) | Links, missed payments, few network groups, and a sender's patience |
| [The fixes for operators](operators-fixes.md) | Upgrades, restores, power cuts, and disks that hang, fill or fail |
| [A day](a-day.md) | A day of the nodes' time, with a busy shop, a gateway and absences of hours, at `831a808e` |
| [The clients again](clients-again.md) | Give-ups, wrong clocks, stale gateways, Tor, TLS and makers of blocks, at `831a808e` |
| [Upgrades and lines](upgrades-and-lines.md) | Folders that every release wrote under load, the token, and far or full lines, at `831a808e` |
| [The repairs](repairs-fixes.md) | Damaged folders, pinned keys, spare peers and slow holders |
| [The wallets' second fixes](wallets-fixes-again.md) | Proofs of payment, kills at the return, and TLS |
| [The fixes to clocks](clocks-fixes.md) | Boots, paused machines, halted chains and queued evidence |
| [The fixes to answers](answers-fixes.md) | Unknown outcomes, parts of snapshots, and older programs |
| [The fixes to stems](stems-fixes.md) | Witnesses, stems that come again, and gaps on thin lines |
| [The second cures](second-cures.md) | What was changed after those five checks, at `ef0b7a02` |
| [The last cures](last-cures.md) | Unheard orders, the payee's word, and changed checks, at `b652f526` |
| [A cluster on `lark`](cluster-on-lark.md) | Boots, short disks, loss and late blocks, with a count of each sender's hops, at `54622ff0` |
| [The clients on `lark`](clients-on-lark.md) | Load balancers, old ledgers, the examples, and older programs, at `54622ff0` |
| [Remedies and embedders](remedies-and-embedders.md) | Restores, upgrades, snapshots without hashes, and other chains, at `54622ff0` |
| [The clients' third fixes](clients-third-fixes.md) | Refusals behind a proxy, old ledgers, and the examples |
| [The spares](spares.md) | Damage, restores and quotas, with a spare of each file |

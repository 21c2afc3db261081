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
| [A second day](a-second-day.md) | The same on busy cores, with a stricter judge, at `96436352` |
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
| [The relay, read again](relay-read-again.md) | Peers' time and hops that decline, by reading, at `28ab8073` |
| [The clients on lost branches](clients-on-lost-branches.md) | Long runs of shops and wallets on `lark`, older programs, and ledgers that are not current, at `96436352` |
| [Restores and old logs](restores-and-old-logs.md) | Folders that every release wrote under load, backups, resets and damage, at `96436352` |
| [The peers' time](peers-time.md) | Six recorded clusters on `lark`, with boots, halts, rivals and older nodes, at `96436352` |
| [The clients' last fixes](clients-last-fixes.md) | Submissions that name a node, balancers before old ledgers, and `Watch` after a restore |
| [The store's last fixes](store-last-fixes.md) | Logs that lack a fork, parts of snapshots, and changed tests |
| [The fixes to the peers' time](peers-time-fixes.md) | Older, silent and lying peers beside wrong clocks, and a recorded cluster |
| [The stems' last fixes](stems-last-fixes.md) | Hops that swallow, beside a short disk, a thin line or a time in doubt |
| [The last record](last-record.md) | Four clusters, the upgrade and changed tests, at `f8d72257` and `c42f3956` |
| [The last runs](last-runs.md) | All reproductions, 20,000 swarms and the store's model, at `2f51fccb` |
| [Proxied senders](proxied-senders.md) | Five recorded clusters with send proxies and short disks, at `749faea0` |
| [Wallets under kills](wallets-under-kills.md) | A few minutes of the three wallets and the example shops, at `749faea0` |
| [Upgrades and corrections](upgrades-and-corrections.md) | Folders of every release, damage, mixed releases and corrected snapshots, at `749faea0` |
| [The store's and the proxy's fixes](store-and-proxy-fixes.md) | Marks of verdicts, corrected snapshots, the pace through a proxy, and the model's excuses |
| [Doubt, and missing blocks](doubt-and-missing-blocks.md) | Liars beside a wrong clock, evidence of what a node turns away, and older peers |
| [Dates, and clusters](dates-and-clusters.md) | The cure for a slow way up, which it undid, and seven recorded clusters at `05f46d50` |
| [The ported tests](ported-tests.md) | Tests and judges that steps, pledges and order ids changed, by reading, at `ec3dab51` |
| [Steps and pledges](steps-and-pledges.md) | Eight recorded networks with makers, the upgrade from `96436352`, and restored wallets, at `077da6d9` and `ec3dab51` |
| [The changed tests](changed-tests.md) | Tests and judges that one commit, computed states and the slow start changed, by reading, at `0a9ca414` |
| [One commit](one-commit.md) | Twelve recorded networks with power cuts, damage, wrong clocks and the upgrade, and the soak plans, at `0a9ca414` |
| [The tests that changed for speed](changed-tests-for-speed.md) | Tests, judges and promises that changed since `c800241b`, and the riskiest new code, by reading, at `637e1241` |
| [Speed and fleets](speed-and-fleets.md) | Sixteen recorded networks with drains, bans, reloads, resets, AVX2 and three releases side by side, up to `45cbe4e4` |
| [The tests that changed at the end](changed-tests-at-the-end.md) | Tests, judges and the node's code since `af0fb78d`, by reading, at `2849a93f` |
| [The final design](final-design.md) | A model's check of large ledgers, makers, forks, the upgrade from `af0fb78d` and privacy on real nodes, at `bb874170` |

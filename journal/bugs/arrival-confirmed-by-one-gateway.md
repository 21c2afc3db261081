# One gateway could show a payment to the wallet as confirmed

**Found by.** A reading of the light wallets against their guide.

**How it showed.** The guide said to count a payment once it is `confirmed`, and that this takes two gateways' word. But `incoming` and `wallet watch` passed on the own gateway's. It could sign an unfunded payment, and call it confirmed.

**Cause.** Only `state` asked a second gateway.

**Fix.** An arrival is `confirmed` or `replaced` only if a checker lists it so, under the usual prefix of its id. Otherwise it is `seen`.

One gateway can still give a wrong balance, hide a payment, or show an unfunded one as `seen`. These cures were weighed, and not built:

| cure | why not |
| --- | --- |
| Asking a second gateway for the account, or for the key's payments | It learns the key. |
| Watching a prefix of the key there | A second long poll takes 40 MB a month, and the wallets have 14 to 29 left of their 100. Each bit less doubles the payments that come with it: at 400 a second, even 12 bits bring over 100 MB. |
| Asking for all accounts under a prefix | Gateways have no such request. This one is still open. |
| Checking each `seen` arrival too | Every wallet that only watches would show a checker prefixes, of which two or three give its key away. A payment that two pools hold may still be unfunded. |

**Cost.** One list for each arrival that is settled already. A checker learns its prefix. On a busy network an older arrival is `seen`, until `state` is asked.

**Test.** `a_watcher_says_confirmed_only_on_two_gateways_word`.

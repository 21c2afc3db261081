# Swallowed payments on a short disk, on a thin line, and with the time in doubt

Checked at `94baf5504`, beside `96436352`, on real nodes whose two quiet hops were hostile.

**Finds.**

1. The 1.5 s more that a sender gets after a short disk was added to the time for which lying hops had stopped its clock. After 2.5 s without room, 14 payments of 15 were late, by up to 2.1 s. Before, 4 were.
2. While the disk stays short or the line thin, one hop that says it holds the payment and one silent hop hold it up for 25 to 28 s. If room comes briefly, two liars gained 39 s. That is not new.
3. On a short disk, hops that hang up at the stem make a payment take up to 15 s, and hops that fall mute 17 s. That is not new, and was not traced.

**What held.** With two silent, killed or stopped hops, a payment took at most 6.6 s. Two hops that called it expired cost a sender in doubt 4.3 s. The rewritten tests and the lab's judge are no looser. Seed 61003582 now allows a lost payment, which it also had before.

**Leads.** Two hops that claim to hold a payment can delay a sender that has just booted. Privacy was not measured.

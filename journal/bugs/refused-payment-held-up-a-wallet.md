# A payment that every gateway refused held up its wallet for 25 minutes

**Found by.** [The design of light wallets](../light-wallets.md), which named it as its price.

**How it showed.** The least fee rose while a payment had yet to get out. Every later order failed until that payment had been expired for five minutes.

**Cause.** A later nonce needs the earlier one, and the wallet only sent the same bytes again.

**Fix.** A new order first bumps an unfinished payment that is in no pool and pays less than the least fee. That fee is two gateways' word, no refusal is believed, and the order keeps its nonce.

Giving the nonce to the new order would cover every refusal. But a gateway may keep what it refuses, so two orders would be rivals, and the wallet promises to use a nonce again only after the expiry.
Other refusals therefore still hold it up, until `cancel`. They take a payment with under five minutes to live, money that was spent elsewhere, or gateways that all lie.
The only other spend of that nonce which the promise allows is a cancellation. The wallet makes none by itself, or two lying gateways could have any order cancelled.

**Cost.** The bump doubles that fee at least, within the limit, and uses the payment's one replacement.

**Test.** `test_a_payment_that_a_risen_fee_keeps_out…`. The model's least fee now changes.

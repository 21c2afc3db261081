// The latest payments, the user's own first. Each is a button that follows it.
"use strict";

class PaymentList {
  static ROWS = 6;
  static MOST_YOURS = 3;

  // The rows stay and their contents change, so that the keyboard's focus stays too.
  constructor(onPick) {
    this.shown = [];
    this.rows = Array.from({ length: PaymentList.ROWS }, (_, place) => {
      const button = make("button", "", make("li", "", byId("payment-list")));
      const [id, who, bar, pools, took, block] =
        ["muted", "who", "bar", "pools", "took muted", "block muted"].map((name, column) => make(column ? "span" : "code", name, button));
      button.onclick = () => onPick(this.shown[place]);
      return { button, id, who, bar, pools, took, block };
    });
  }

  show({ yours, background, nodes, now_ms: now }, followed) {
    const own = yours.slice(-PaymentList.MOST_YOURS).reverse();
    this.shown = [...own, ...background.slice().reverse()];
    this.rows.forEach(({ button, id, who, bar, pools, took, block }, place) => {
      const payment = this.shown[place];
      button.hidden = !payment;
      if (!payment) return;
      const delays = delaysOf(payment);
      const from = payment.sender === null ? "an outside wallet" : `node ${payment.sender}`;
      button.classList.toggle("yours", place < own.length);
      button.ariaPressed = payment.id === followed?.id;
      say(id, payment.id.slice(0, 8));
      say(who, place < own.length ? `Yours, from ${from}` : `From ${from}`);
      bar.style.setProperty("--share", inPercent(delays.length / poolsOf(nodes)));
      const hidden = isHeldUp(payment, now - payment.began_ms) ? "waiting" : "in stem";
      say(pools, payment.refusal ? "refused" : delays.length ? `${delays.length} of ${poolsOf(nodes)}` : hidden);
      say(took, payment.spread ? inSeconds(delays.at(-1) / 1000) : "");
      say(block, payment.block ? `block ${payment.block}` : "");
    });
  }
}

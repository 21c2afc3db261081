// Whether a payment that was refused may be on its way all the same.
//
// A refusal speaks only for one try. So the answer is no only for a payment that this process signed, and whose every try a node
// has refused for good. A saved payment may have been sent before. It is in doubt unless its bytes are ones that no node takes.
//
// A proxy may have tried another node before the one that refuses. So each try names one node's `run`, and only its refusal counts.

const REMEMBERED = 65_536; // an older payment counts as a saved one
/** The node says "try again", and surely did not take that try. */
export const NOT_KEPT = ["first-hop-away", "ledger-behind", "proxy-down"];
const NEVER_TAKEN = ["malformed", "too-large", "wrong-network", "bad-signature"];

const histories = new Map<string, { signedHere: boolean; openTries: number }>();

function historyOf(id: string, signedHere = false) {
  const history = histories.get(id) ?? { signedHere, openTries: 0 };
  histories.set(id, history);
  if (histories.size > REMEMBERED) histories.delete(histories.keys().next().value!);
  return history;
}

export function noteSigned(id: string): void {
  historyOf(id, true);
}

export function noteTry(id: string): void {
  historyOf(id).openTries++;
}

/** A node has refused one try for good. */
export function noteRefusal(id: string): void {
  const history = historyOf(id);
  history.openTries = Math.max(0, history.openTries - 1);
}

export function mayTravel(id: string, code: string): boolean {
  const { signedHere, openTries } = historyOf(id);
  return openTries > 0 || !(signedHere || NEVER_TAKEN.includes(code));
}

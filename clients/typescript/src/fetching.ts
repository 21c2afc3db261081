// `fetch`, with the faults of Node.js's mended.

// Node.js 20 gives each of a name's addresses but the last only 250 ms to connect. A satellite's round trip takes 600 to 800.
const CONNECT_MS = 1_000;

interface Net {
  getDefaultAutoSelectFamilyAttemptTimeout(): number;
  setDefaultAutoSelectFamilyAttemptTimeout(ms: number): void;
}

const net = (globalThis as { process?: { getBuiltinModule?(name: string): Net } }).process?.getBuiltinModule?.("node:net");
let unanswered = 0;
let programsConnectMs = 0;

/** `fetch` has no option for it. So the process's own setting is raised, and only while one of our requests awaits its answer. */
async function withTimeToConnect(send: () => Promise<Response>): Promise<Response> {
  if (!net) return await send();
  if (unanswered++ === 0) programsConnectMs = net.getDefaultAutoSelectFamilyAttemptTimeout();
  if (net.getDefaultAutoSelectFamilyAttemptTimeout() < CONNECT_MS) net.setDefaultAutoSelectFamilyAttemptTimeout(CONNECT_MS);
  try {
    return await send();
  } finally {
    if (--unanswered === 0 && net.getDefaultAutoSelectFamilyAttemptTimeout() === CONNECT_MS) net.setDefaultAutoSelectFamilyAttemptTimeout(programsConnectMs);
  }
}

/** `fetch` wraps the cause of a failure, and that of a name with several addresses twice. */
export function causeOf(error: unknown): string {
  const cause = error instanceof Error && error.cause instanceof Error ? error.cause : error;
  if (!(cause instanceof AggregateError)) return String(cause);
  const each = (cause.errors as Error[]).map(({ message }) => message).join(", ");
  return each.includes("ETIMEDOUT") ? `${each}; on a slow line, raise Node's --network-family-autoselection-attempt-timeout` : each;
}

const followers = new WeakMap<AbortSignal, AbortController[]>();

/**
 * The `fetch` of Debian 12's Node.js 18 follows the signal with a controller of its own, which it holds only weakly. Once that is collected,
 * nothing can close the connection. So each that is made during the call, in which no other code runs, lives as long as the signal.
 */
export function fetchAbortably(url: string, request: RequestInit, signal: AbortSignal): Promise<Response> {
  const Usual = AbortController;
  let made: AbortController[] | undefined = [];
  followers.set(signal, made);
  const construct = () => {
    const controller = new Usual();
    made?.push(controller);
    return controller;
  };
  Reflect.set(globalThis, "AbortController", new Proxy(Usual, { construct }));
  try {
    return withTimeToConnect(() => fetch(url, { ...request, signal }));
  } finally {
    Reflect.set(globalThis, "AbortController", Usual);
    made = undefined; // a module that was loaded meanwhile may keep the stand-in
  }
}

export function unlessAborted<T>(step: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(signal.reason);
    signal.addEventListener("abort", giveUp);
    step.then(resolve, reject).finally(() => signal.removeEventListener("abort", giveUp));
    if (signal.aborted) giveUp();
  });
}

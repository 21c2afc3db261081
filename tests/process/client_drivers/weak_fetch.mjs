// It ends only if the client can abort a `fetch` that holds its own controller weakly, as that of Debian 12's Node.js 18 does.
import { LarkspurNode } from "larkspur-client";

const caller = new AbortController();
globalThis.fetch = (_, { signal }) => {
  const [own, connection] = [new WeakRef(new AbortController()), setInterval(() => {}, 1000)];
  own.deref().signal.addEventListener("abort", () => clearInterval(connection));
  signal.addEventListener("abort", () => own.deref()?.abort());
  setTimeout(() => {
    globalThis.gc();
    caller.abort();
  });
  return new Promise(() => {});
};
await new LarkspurNode().events("ab".repeat(32), { signal: caller.signal }).next().catch(() => {});

// As read_watch.py, with the installed TypeScript client.
import { readFileSync } from "node:fs";
import { LarkspurNode, Watch } from "larkspur-client";

const { apis, keys, later, last, after } = JSON.parse(readFileSync(0, "utf8"));
const nodes = apis.map((api) => new LarkspurNode(api));
const watch = new Watch("orders", nodes, { keys: () => keys, depth: 1 });
await watch.add(keys);
for await (const page of watch.pages({ after })) {
  for (const event of page.events) {
    console.log(JSON.stringify(event));
    if (event.type === "seen" && !keys.includes(later)) {
      keys.push(later);
      await watch.add([later], { fresh: true });
      await watch.remove([keys.shift()]);
    }
  }
  if (page.events.some((event) => event.id === last)) break;
  console.log(JSON.stringify({ place: page.cursor }));
}
await watch.delete();

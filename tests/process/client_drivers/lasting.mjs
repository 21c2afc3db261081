// Runs light.mjs afresh for each line of its input, which spares a long search the start of Node.js. lasting.py is its twin.
import { createInterface } from "node:readline";

const [now, later] = [Date.now, setTimeout];
let calls = 0;
for await (const line of createInterface(process.stdin)) {
  const [{ command, env }, answer] = [JSON.parse(line), { printed: "", said: "" }];
  [process.argv, Date.now, globalThis.setTimeout, process.exitCode] = [command, now, later, 0];
  Object.assign(process.env, env);
  console.log = (text) => (answer.printed += text);
  console.error = (text) => (answer.said += text);
  await import(`${command[1]}?${calls++}`);
  process.stdout.write(`${JSON.stringify({ ...answer, status: process.exitCode })}\n`);
}

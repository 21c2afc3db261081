// Whether a Node.js program lived to hear that its order was paid. Only an order without its caller's id needs to know.
//
// The storage can't always tell: a program that is killed in the last `setItem` leaves the same as one that closes it on return.
// So an empty file lies in the user's state folder from before that save, and is renamed once the caller has run. Its name is random.
// Where there is no such folder, or it does not last, the wallet goes by the storage alone.
import { bytesToHex } from "@noble/hashes/utils";

/** As much as is needed of Node.js. */
interface Process extends Record<"on" | "off", (event: "exit", listener: (status: number) => void) => unknown> {
  env: Record<string, string | undefined>;
}

interface Files {
  mkdirSync(path: string, options: { recursive: true; mode: number }): void;
  writeFileSync(path: string, text: string): void;
  existsSync(path: string): boolean;
  renameSync(from: string, to: string): void;
  rmSync(path: string, options: { force: true }): void;
  promises: { open(path: string): Promise<Record<"sync" | "close", () => Promise<void>>> };
}

const STATES = ["returning", "heard"] as const;
const FILES = ["node", "fs"]; // in parts, since a bundler must not look for it

export function nodeProcess(): Partial<Process> | undefined {
  return (globalThis as { process?: Partial<Process> }).process;
}

function quietly(act: () => void): void {
  try {
    act();
  } catch {
    // At worst the wallet will ask.
  }
}

export class Handovers {
  static async find(): Promise<Handovers | undefined> {
    try {
      const { XDG_STATE_HOME, LOCALAPPDATA, HOME } = nodeProcess()?.env ?? {};
      const state = XDG_STATE_HOME || LOCALAPPDATA || (HOME && `${HOME}/.local/state`);
      return state ? new Handovers((await import(/* webpackIgnore: true */ /* @vite-ignore */ FILES.join(":"))) as Files, `${state}/larkspur`) : undefined;
    } catch {
      return undefined;
    }
  }

  private constructor(private readonly files: Files, private readonly folder: string) {}

  /** Gives its name, for the book. */
  async begin(): Promise<string> {
    const name = bytesToHex(Uint8Array.from({ length: 12 }, () => 256 * Math.random()));
    try {
      this.files.mkdirSync(this.folder, { recursive: true, mode: 0o700 });
      this.files.writeFileSync(this.#path(name, "returning"), "");
      const folder = await this.files.promises.open(this.folder);
      await folder.sync().finally(() => folder.close());
    } catch {
      // As if the folder had not lasted.
    }
    return name;
  }

  /** Undefined if the file is lost. */
  state(name: string): (typeof STATES)[number] | undefined {
    return STATES.find((state) => this.files.existsSync(this.#path(name, state)));
  }

  noteHeard(name: string): void {
    quietly(() => this.files.renameSync(this.#path(name, "returning"), this.#path(name, "heard")));
  }

  /** Once the book no longer names it. */
  end(name: string): void {
    for (const state of STATES) quietly(() => this.files.rmSync(this.#path(name, state), { force: true }));
  }

  #path(name: string, state: string): string {
    return `${this.folder}/${encodeURIComponent(name)}.${state}`;
  }
}

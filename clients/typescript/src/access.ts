// A node's address and its token, as people give them. No error here quotes what it was given.

/** `trim` drops a file's last newline, and a byte-order mark too. */
export function checkedToken(token?: string): string {
  const word = (token ?? "").trim();
  if (!/^[!-~]*$/.test(word)) throw new RangeError("the token must be one word of ASCII, as in the node's api.token");
  return word;
}

export function checkedUrl(api: string): URL {
  if (/[@?#]/.test(api)) throw new RangeError("the node's address can't have a login or a query; give its token as `token`");
  let url: URL | undefined;
  try {
    url = new URL(api.includes("://") ? api : `http://${api.trim()}`);
  } catch {
    // That error holds the address.
  }
  if (!url || !/^https?:$/.test(url.protocol)) throw new RangeError("the node's address must be HOST:PORT, or an http or https URL");
  // A browser either reaches an onion name through Tor, or refuses it by itself.
  if (/\.onion\.?$/.test(url.hostname) && !("location" in globalThis)) {
    throw new RangeError("an onion name would go to your name server; give the address of a local tunnel to it");
  }
  return url;
}

"""read_watch.py < ARGUMENTS: prints a watch's events. Its first sale adds a key, and its `last` ends the watch."""

import json
import sys

from larkspur import Node, Watch

given = json.load(sys.stdin)
keys = given["keys"]
watch = Watch("orders", [Node(api) for api in given["apis"]], keys=lambda: keys, depth=1)
watch.add(keys)
for page in watch.pages(given.get("after", "")):
    for event in page.events:
        print(json.dumps(event), flush=True)
        if event["type"] == "seen" and given["later"] not in keys:
            keys.append(given["later"])
            watch.add([given["later"]], fresh=True)
            watch.remove([keys.pop(0)])
        if event.get("id") == given["last"]:
            watch.delete()
            sys.exit()
    print(json.dumps({"place": page.cursor}), flush=True)

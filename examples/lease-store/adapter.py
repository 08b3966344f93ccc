import json
import sys

from store import Store

store = Store()
tokens: dict[str, int] = {}
snapshots: dict[str, int] = {}


def run_step(rule: str, worker: str) -> bool:
    """Returns False if the implementation refuses the step."""
    if rule == "Acquire":
        tokens[worker] = store.acquire_lease()
        snapshots.pop(worker, None)
    elif rule == "Read" and worker in tokens:
        snapshots[worker] = store.read_row()[1]
    elif rule == "Commit" and worker in snapshots:
        if not store.write_counter(snapshots[worker] + 1, tokens.get(worker, 0)):
            return False
        del snapshots[worker]
    else:
        return False
    return True


for line in sys.stdin:
    request = json.loads(line)
    if "start" in request:
        store, tokens, snapshots = Store(), {}, {}
    is_taken = "start" in request or run_step(request["rule"], request["parameters"]["w"])
    epoch, counter = store.read_row()
    reply = {"refused": not is_taken, "state": {"epoch": epoch, "counter": counter}}
    print(json.dumps(reply), flush=True)

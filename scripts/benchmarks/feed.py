"""Times one reader of the feed at the default page, and how far a follower's index of statements lags behind.

That follower also keeps the archive, and a reader follows its feed. The script gives the bytes that it stores for each call.
"""

import argparse
import contextlib
import http.client
import json
import os
import tempfile
import time
from pathlib import Path

from network import Network, folder_bytes, wait
from traffic import processor_seconds

GIANT = "DE77100000000000000000"


def read_feed(api: str, last: int, more: str = "", first: int = 1) -> tuple[int, float]:
    """Gives the calls from one block to another, and the seconds that they took. It parses only the end of each page."""
    connection = http.client.HTTPConnection(api.removeprefix("http://"))
    calls, cursor, complete, start = 0, str(first), 0, time.monotonic()
    while complete < last:
        connection.request("GET", f"/v1/feed?from={cursor}&until={last}{more}")
        page = connection.getresponse().read()
        end = json.loads(b"{" + page[page.rindex(b'"next":') :])
        calls, cursor, complete = calls + page.count(b',"time_ms":'), end["next"], end["complete_height"]
    return calls, time.monotonic() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--cores", type=int, default=2, help="of each validator")
    parser.add_argument(
        "--statements", action="store_true", help="add a follower with the index, on two cores"
    )
    parser.add_argument("--capacity", type=int, help="the chain's, if the rate needs more than the default")
    parser.add_argument("--envelopes", action="store_true", help="send envelopes with payment ids")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        network = Network(options.binary.resolve(), options.cores, Path(folder), cleanup)
        network.call("genesis generate --profile standin --seed 1 --out genesis --accounts", options.accounts)
        network.capacity = options.capacity
        network.found()
        network.spawn_validators()
        api, indexed = network.apis[0], "127.0.0.1:7699"
        if options.statements:
            os.environ["STEPWISE_API_OPEN"] = "true"
            chain = wait(f"{api}/v1/status")["chain_id"]
            network.call(
                f"node follow --home follower --upstream {api} --api {indexed} --archive --chain-id", chain
            )
            cores, network.client_cores = network.client_cores[:2], network.client_cores[2:]
            follower = network.spawn([network.binary, "node", "--home=follower", "--statements"], cores)
            wait(f"http://{indexed}/v1/balance?account={GIANT}")
        packing = ["--envelopes", "--payment-ids"] * options.envelopes
        load, lags = network.load(options.rate, 1, "--duration", f"{options.seconds}s", *packing), []
        for block in network.blocks():
            if options.statements:
                wait(f"http://{indexed}/v1/blocks/{block['height']}?wait=20")
                wait(f"http://{indexed}/v1/balance?account={GIANT}&at={block['height']}")
                lag = time.time() - block["time_ms"] / 1000
                served, seconds = read_feed(indexed, block["height"], first=block["height"])
                assert served == block["transactions"]
                lags.append((served, round(lag, 1), round(seconds, 1)))
            if load.poll() is not None:
                break
        report = network.finish(load)
        print(
            f"load passed: {report['passed']}; each block's calls, the seconds from its stamp until it was indexed, "
            f"and those that its feed took: {lags}"
        )
        final = report["writes"]["final"]
        print(
            f"a validator's history has {folder_bytes(network.homes[0] / 'history') / final:.1f} bytes a call"
        )
        if options.statements:
            spent = processor_seconds(follower)
            print(
                "the follower's core µs a call:",
                *(f"{name}={1e6 * it / final:.1f}" for name, it in spent.most_common(6)),
            )
            sizes = {
                it: folder_bytes(Path(folder, "follower", it)) / final for it in ("history", "statements")
            }
            print("its bytes a call:", *(f"{name}={size:.1f}" for name, size in sizes.items()))
        for _ in range(3):
            calls, seconds = read_feed(api, block["height"])
            print(f"{calls} calls of {report['writes']['final']}, {calls / seconds:.0f} a second")
        if options.statements:
            owner = network.call(f"query --node {api}", json.dumps({"account": {"account": GIANT}}))[
                "result"
            ]["owner"]
            for name, value in ("account", GIANT), ("owner", owner):
                print(
                    f"by {name}, it passes {calls / read_feed(api, block['height'], f'&{name}={value}')[1]:.0f} a second"
                )


if __name__ == "__main__":
    main()

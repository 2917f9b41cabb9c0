"""Times one reader of the feed at the default page, and how far a follower's index of statements lags behind."""

import argparse
import contextlib
import http.client
import json
import os
import tempfile
import time
from pathlib import Path

from network import Network, wait

GIANT = "DE77100000000000000000"


def read_feed(api: str, last: int, more: str = "") -> tuple[int, float]:
    """Gives the calls up to a block, and the seconds that they took. It parses only the end of each page."""
    connection = http.client.HTTPConnection(api.removeprefix("http://"))
    calls, cursor, complete, start = 0, "1", 0, time.monotonic()
    while complete < last:
        connection.request("GET", f"/v1/feed?from={cursor}{more}")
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
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        network = Network(options.binary.resolve(), options.cores, Path(folder), cleanup)
        network.call("genesis generate --profile standin --seed 1 --out genesis --accounts", options.accounts)
        network.found()
        network.spawn_validators()
        api, indexed = network.apis[0], "127.0.0.1:7699"
        if options.statements:
            os.environ["STEPWISE_API_OPEN"] = "true"
            chain = wait(f"{api}/v1/status")["chain_id"]
            network.call(f"node follow --home follower --upstream {api} --api {indexed} --chain-id", chain)
            cores, network.client_cores = network.client_cores[:2], network.client_cores[2:]
            network.spawn([network.binary, "node", "--home=follower", "--statements"], cores)
            wait(f"http://{indexed}/v1/balance?account={GIANT}")
        load, lags = network.load(options.rate, 1, "--duration", f"{options.seconds}s"), []
        for block in network.blocks():
            if options.statements:
                start = time.monotonic()
                wait(f"http://{indexed}/v1/blocks/{block['height']}?wait=20")
                wait(f"http://{indexed}/v1/balance?account={GIANT}&at={block['height']}")
                lags.append((block["transactions"], round(time.monotonic() - start, 2)))
            if load.poll() is not None:
                break
        report = network.finish(load)
        print(
            f"load passed: {report['passed']}; each block's calls, and seconds until it was indexed: {lags}"
        )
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

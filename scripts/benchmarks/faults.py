"""Takes a network's validators away and brings them back, and lists each fault for `stepwise load --faults`."""

import contextlib
import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from network import Network, get
from uneven import PERIOD_MS, withhold

# Everything that a node writes, apart from its log.
DATA = ("state", "history", "consensus")

# The longest that a validator is waited for. The judge says whether it was in time.
RETURN_SECONDS = 240

# What clients need to see a validator that is back, before the next fault hits it.
SEEN_SECONDS = 1.5


class Faults:
    """Each fault is a method that returns when it has been undone. `end` cuts all of them short."""

    def __init__(self, network: Network) -> None:
        self.network, self.path = network, network.folder / "faults.jsonl"
        self.path.touch()
        self.ended, self.abandoned = threading.Event(), threading.Event()
        self.threads = ThreadPoolExecutor(len(network.homes))
        self.running: list[Future[None]] = []

    def close(self) -> None:
        self.abandoned.set()
        self.end()
        self.threads.shutdown()

    @contextlib.contextmanager
    def listed(self, number: int, kind: str) -> Iterator[None]:
        fault = {"node": self.network.apis[number], "kind": kind, "from": time.time()}
        yield
        with self.path.open("a") as file:
            print(json.dumps(fault | {"until": time.time()}), file=file)

    def restart(self, number: int, seconds: float | None, *, empty: bool = False) -> None:
        with self.listed(number, "data_loss" if empty else "outage"):
            self.network.validators[number].kill()
            self.network.validators[number].wait()
            for name in DATA if empty else ():
                shutil.rmtree(self.network.homes[number] / name)
            self.ended.wait(seconds)
            self.network.validators[number] = self.network.spawn_validator(number)

    def empty(self, number: int, seconds: float) -> None:
        self.restart(number, seconds / 4, empty=True)

    def stall(self, number: int, seconds: float) -> None:
        with self.listed(number, "pause"):
            self.network.validators[number].send_signal(signal.SIGSTOP)
            self.ended.wait(seconds)
            self.network.validators[number].send_signal(signal.SIGCONT)

    def flap(self, number: int, seconds: float) -> None:
        """Three short restarts, too close together for it to be of use between them."""
        self.restart(number, 1)
        for _ in range(2):
            if not self.ended.wait(seconds / 3):
                self.restart(number, 1)

    def await_return(self, number: int) -> None:
        """Waits until a validator votes at the height of the first one."""
        deadline = time.monotonic() + RETURN_SECONDS
        while time.monotonic() < deadline and not self.abandoned.wait(0.25):
            with contextlib.suppress(OSError):
                first, node = (get(f"{self.network.apis[at]}/v1/node") for at in (0, number))
                if node["voting"] and node["applied_height"] >= first["applied_height"]:
                    time.sleep(SEEN_SECONDS)
                    return

    def keep_down(self, numbers: Iterable[int], seconds: float | None = None) -> None:
        """Kills these validators for so long, or until `end`."""

        def stay_down(number: int) -> None:
            self.restart(number, seconds)
            self.await_return(number)

        self.running += [self.threads.submit(stay_down, number) for number in numbers]

    def keep_slow(self, number: int) -> None:
        """Halves a validator's speed until `end`. That is no fault, and excuses nothing."""
        process = self.network.validators[number]
        self.running.append(self.threads.submit(withhold, process, PERIOD_MS // 2, self.ended))

    def churn(self, at_once: int, seed: int) -> None:
        """Keeps so many validators away until `end`: when one is back, another goes. The first is spared."""
        patterns = (self.restart, self.stall, self.flap, self.empty)

        def strike(lane: int) -> None:
            draw = random.Random(f"{seed} {lane}")
            victims = range(1 + lane, len(self.network.homes), at_once)
            # A short migration has time for one fault only, so consecutive seeds begin with different ones.
            pattern, calm = patterns[(seed + lane) % len(patterns)], draw.uniform(0, 15)
            while not self.ended.wait(calm):
                pattern(number := draw.choice(victims), draw.uniform(3, 30))
                self.await_return(number)
                pattern, calm = draw.choice(patterns), 0

        self.running += [self.threads.submit(strike, lane) for lane in range(at_once)]

    def end(self) -> None:
        self.ended.set()

    def settle(self) -> None:
        """Ends the faults, and waits until their validators are back. New ones may follow."""
        self.end()
        while self.running:
            self.running.pop().result()
        self.ended.clear()

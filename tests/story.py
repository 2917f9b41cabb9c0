"""A network with two members, whose operators pass one motion after another."""

import json

import urllib3
from harness import HANG_SECONDS, ROOT, RUNTIMES, Devnet, attempt, eventually
from stepwise_client import Client, Expired, Key

API = json.loads((ROOT / "docs/openapi.json").read_text())
ALL = "--key=net/operators"

# The refusals that say nothing about the request.
PASSING = {f"urn:stepwise:{cause}" for cause in ["syncing", "stale", "busy", "not-yet"]}


def ask(url, body=None):
    """Gives a node's status and answer, once it is in a condition to give one."""

    def look():
        answer = urllib3.request(
            "POST" if body else "GET", url, json=body, retries=False, timeout=HANG_SECONDS
        )
        content = answer.json() if "json" in answer.headers.get("Content-Type", "") else answer.data
        return (answer.status < 400 or content["type"] not in PASSING) and (answer.status, content)

    return eventually(url, look)


class Story(Devnet):
    def __init__(self, folder, accounts=50, **options):
        super().__init__(folder, accounts=accounts, **options)
        self.client = Client(self.apis[:3], self.run("status")["chain_id"])
        self.keys = [Key.load(folder / f"genesis/keys/{index}.key") for index in range(2)]
        self.members = [self.public(f"genesis/keys/{index}.key") for index in range(2)]
        # Each transaction that ran, and its outcome.
        self.ran = []

    def public(self, path):
        return self.run("keys", "show", path)["public"][0]

    def new_key(self, name):
        return self.run("keys", "new", "--out", name)["public"][0]

    def height(self):
        return ask(f"{self.apis[0]}/v1/status")[1]["height"]

    def reach(self, height):
        self.status_when(f"block {height}", lambda status: status["height"] >= height)

    def send(self, member, kind, error=None, **fields):
        """Runs a call, which must fail with these words if there are any."""

        def look():
            transaction = self.client.sign(self.keys[member], json.dumps({kind: fields}))
            outcome = self.client.settle(transaction)
            return outcome != Expired() and (transaction, outcome)

        self.ran.append(eventually("the call", look))
        found = getattr(self.ran[-1][1], "error", None)
        assert error in (found or "") if error else found is None, (kind, fields, found)

    def motion(self, *arguments):
        return self.run("upgrade", *arguments, ALL)["decision"]

    def failing_call(self, error, **call):
        ended = attempt("upgrade", "call", json.dumps(call), ALL, "--node", self.apis[0], cwd=self.folder)
        assert error in ended.stdout + ended.stderr, ended

    def change(self, *arguments):
        """Passes a motion that names a height. It gets more time whenever it was decided or got ready too late."""
        for lead in [16, 32, 64, 128, 256]:
            line = ["--json", "upgrade", *arguments, f"--height=+{lead}", ALL, "--node", self.apis[0]]
            ended = attempt(*line, cwd=self.folder)
            if ended.returncode == 0:
                ((kind, terms),) = json.loads(ended.stdout)["decision"]["motion"]["action"].items()
                self.reach(terms["height"] + 1)
                field = "ended" if kind == "upgrade" else f"{kind}_change"
                if self.run("upgrade", "status")[field]["ending"] == "enacted":
                    return terms["height"]
        raise AssertionError(ended)

    def enact(self, module, *options):
        self.reach(self.lock_in("--code", RUNTIMES / f"{module}.wasm", *options))

    def migrate(self, module, *options):
        self.enact(module, *options)
        self.await_phase("finished")


class Reader:
    """Asks a validator and a follower, and notes the routes."""

    def __init__(self, urls):
        self.urls, self.used = urls, set()

    def each(self, route, body=None, urls=None, **given):
        self.used.add(("post" if body else "get", route))
        query = "&".join(f"{name}={it}" for name, it in given.items() if f"{{{name}}}" not in route)
        answers = [ask(f"{url}{route.format(**given)}?{query}", body) for url in urls or self.urls]
        assert all(status == 200 for status, _ in answers), (route, given, answers)
        return [content for _, content in answers]

    def same(self, route, field=None, body=None, **given):
        first, second = (it[field] if field else it for it in self.each(route, body, **given))
        assert first == second, (route, given)
        return first

    def index(self, route, **given):
        return self.each(route, urls=self.urls[1:], **given)[0]


def read_blocks(read, first_with_postings, last):
    """Gives all calls. An account's postings, statements and past balances must agree."""
    listed, balance = [], None
    for height in range(1, last + 1):
        read.same("/v1/blocks/{height}", "hash", height=height)
        read.same("/v1/blocks/{height}/results", height=height)
        block = read.same("/v1/feed", "calls", until=height, **{"from": height})
        listed += block
        if height <= first_with_postings:
            continue
        own = read.same("/v1/feed", "calls", account="ann", until=height, **{"from": height})
        stated = read.index("/v1/statement", account="ann", to=height, **{"from": height})["calls"]
        moved = [call["id"] for call in own if any(it["account"] == "ann" for it in call["postings"])]
        assert [call["id"] for call in stated] == moved
        earlier, balance = balance, read.index("/v1/balance", account="ann", at=height)["balances"]
        assert moved or earlier in (None, balance)
        for call in moved:
            assert [it["height"] for it in read.index("/v1/payments", id=call)["calls"]] == [height]
    return listed

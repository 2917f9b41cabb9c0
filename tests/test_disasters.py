"""The commands for a stopped chain, given a node or a file that belongs to another history."""

import json
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from subprocess import CompletedProcess

import pytest
import urllib3
from harness import (
    PROGRAM,
    RUNTIMES,
    Devnet,
    attempt,
    eventually,
    fetch,
    follower,
    own_ports,
    plant_disagreement,
    running,
    stop,
)

ALL = "--key=net/operators"
V2 = f"--code={RUNTIMES}/marrow-v2.wasm"


class Site(Devnet):
    """A devnet whose nodes a test starts one by one."""

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        super().__init__(folder, accounts=50)
        self.stack = stack
        self.chain_id = self.run("status")["chain_id"]

    def start(self, *homes: Path) -> None:
        for home in homes:
            self.stack.enter_context(running([PROGRAM, "node", "--home", home], home / "own.log"))

    def tell(self, homes: list[Path], *word: str) -> None:
        for home in homes:
            api = self.apis[int(home.name.removeprefix("node"))]
            eventually("its start", lambda api=api: fetch(f"{api}/livez"))
            self.run("node", *word, "--home", home)

    def go_on(self, node: int, past: int = 0) -> int:
        """Waits for some more blocks, and gives the height."""
        height = max(past, self.status_when("a status", bool, node)["height"])
        return int(self.status_when("more blocks", lambda it: it["height"] > height + 3, node)["height"])

    def ask(self, *command: str, apis: list[str]) -> CompletedProcess[str]:
        """Repeats a command until the nodes answer it."""

        def answered() -> CompletedProcess[str] | None:
            ended = attempt(*command, "--node", ",".join(apis), cwd=self.folder)
            return ended if ended.returncode != 4 else None

        ended: CompletedProcess[str] = eventually("an answer", answered)
        return ended

    def draft(self, apis: list[str]) -> CompletedProcess[str]:
        return self.ask(
            "recover", "draft", "--chain-id", self.chain_id, "--out=draft", "--accept-loss", apis=apis
        )

    def recover(self) -> bool:
        """Takes every step once, and leaves the file `signed`. A node that settles may still outdate the draft."""
        for name in ("draft", "signed"):
            (self.folder / name).unlink(missing_ok=True)
        if self.draft(self.apis).returncode != 0:
            return False
        self.run("recover", "sign", "draft", ALL, "--out=signed", "--accept-loss")
        return self.ask("recover", "apply", "signed", apis=self.apis).returncode == 0

    def succeed(self, *options: str) -> CompletedProcess[str]:
        return attempt("genesis", "from-snapshot", "last", "--out=successor", *options, cwd=self.folder)


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with ExitStack() as stack, Site(tmp_path, stack) as network:
        yield network


def height_of(api: str) -> int:
    return int(json.loads(fetch(f"http://{api}/v1/node") or "{}").get("applied_height", 0))


def is_open_to_a_word(api: str) -> bool:
    status = json.loads(fetch(f"{api}/v1/node") or "{}")
    return bool(status.get("applied_height")) and not status.get("vouch_refusal")


def has_stopped(api: str) -> bool:
    return bool(json.loads(fetch(f"{api}/v1/recovery") or "{}").get("is_stopped"))


def test_a_named_node_below_the_end_must_be_on_its_history(
    site: Site, monkeypatch: pytest.MonkeyPatch, empty_memory: str
) -> None:
    folder, live = site.folder, site.apis[1:]
    behind, rival = (follower(site, folder / name) for name in ("behind", "rival"))
    site.start(folder / "behind")
    eventually("its first block", lambda: height_of(behind))
    stop(folder / "behind")
    site.down()
    shutil.copytree(folder / "net", folder / "backup")
    site.up()
    site.start(folder / "rival")
    height = site.go_on(0)
    eventually("the first history", lambda: height_of(rival) >= height)
    site.down()
    stop(folder / "rival")

    # Backups that are vouched for on other machines fork the chain. The followers' upstream node stays away.
    monkeypatch.setenv("STEPWISE_MEMORY_DIR", empty_memory)
    backups = [folder / f"backup/node{index}" for index in (1, 2, 3)]
    site.start(*backups, folder / "rival", folder / "behind")
    eventually("their states", lambda: all(map(is_open_to_a_word, live)))
    site.tell(backups, "vouch")
    # The words wait for its answer, so it runs for a while where no follower finds it.
    aside = [PROGRAM, "node", "--home", folder / "backup/node0", "--api", f"127.0.0.1:{own_ports(1)[0]}"]
    with running(aside, folder / "aside.log"):
        site.go_on(1, past=eventually("its height", lambda: height_of(rival)))
    site.run("snapshot", "save", "--node", live[0], "--out=last")

    for ended in [site.draft([*live, rival]), site.succeed("--node", rival, "--accept-loss")]:
        assert ended.returncode == 3 and f"{rival} and block" in ended.stderr, ended.stderr
    ended = site.draft([*live, behind])
    assert "history" not in ended.stderr and "histories" not in ended.stderr, ended.stderr
    for name in ("rival", "behind"):
        stop(folder / name)
    ended = site.succeed("--home=rival", "--accept-loss")
    assert ended.returncode == 3 and "rival and block" in ended.stderr, ended.stderr

    # One that is on this history may still have seen the other.
    plant_disagreement(folder / "behind", "the validators have sealed two histories: block 9 is 00 here")
    ended = site.succeed("--home=behind")
    assert ended.returncode == 3 and "behind has halted on two histories" in ended.stderr, ended.stderr
    site.start(folder / "behind")
    ended = site.draft([*live, behind])
    assert ended.returncode == 3 and f"{behind} has halted on two histories" in ended.stderr, ended.stderr
    assert not (folder / "draft").exists() and not (folder / "successor").exists()

    # Once its upstream node is back, the follower of the first history stops the second.
    site.start(folder / "backup/node0", folder / "rival")
    eventually("every validator halts", lambda: all((home / "halted.json").exists() for home in backups))


def lose_the_blocks_of(site: Site, work: Callable[[], object]) -> None:
    """Has the operators do some `work`, and then accept the loss of its blocks."""
    site.go_on(0)
    site.down()
    for home in site.homes:
        shutil.copytree(home, site.folder / "backup" / home.name)
    site.up()
    work()
    site.down()
    # With their marks, the backups would show whether any block was lost at all.
    for home in site.homes:
        site.run("node", "release", "--home", home)
    backups = [site.folder / "backup" / home.name for home in site.homes]
    site.start(*backups)
    site.tell(backups, "release", "--last-witness-is-gone")
    eventually("a recovery", site.recover)
    site.go_on(0)
    assert site.run("upgrade", "status")["sequence"] == 0


def test_approvals_from_blocks_that_were_given_up_do_not_count_again(site: Site) -> None:
    call = json.dumps({"transfer": {"from": "a", "to": "b", "amount": "1"}})

    def sign(name: str, *command: str, node: str = site.apis[0], **changes: object) -> None:
        proposal = site.run("upgrade", *command, f"--out={name}.drafted") | changes
        (site.folder / name).write_text(json.dumps(proposal))
        site.run("upgrade", "approve", name, ALL, f"--out={name}.signed")
        attempt("upgrade", "submit", f"{name}.signed", "--node", node, cwd=site.folder)

    def work() -> None:
        site.run("upgrade", "propose", V2, "--height=9000", ALL)
        # Protocols 1 and 2 have only this form.
        sign("cancel", "cancel", action="cancel")
        sign("call", "call", call)
        assert site.run("upgrade", "status")["sequence"] == 3

    lose_the_blocks_of(site, work)
    relay = follower(site, site.folder / "relay")
    site.start(site.folder / "relay")
    eventually("the follower", lambda: fetch(f"http://{relay}/v1/status"))
    # The operators decide the call again, and another upgrade gets the number of the one that they had cancelled.
    site.run("upgrade", "propose", V2, "--height=9500", ALL)
    sign("again", "call", call, node=relay)
    before = site.run("upgrade", "status")
    assert before["sequence"] == 2
    for name in ["cancel", "call"]:
        ended = site.ask("upgrade", "submit", f"{name}.signed", apis=site.apis)
        assert ended.returncode == 3 and "gave up" in ended.stderr, ended.stdout + ended.stderr
        approval = json.loads((site.folder / f"{name}.signed").read_text())[0]
        for extra in [{}, {"branch_signature": approval["signature"]}]:
            body = json.dumps({"approval": approval | extra}).encode()
            assert fetch(f"{site.apis[0]}/v1/governance", body) is None
    site.run("upgrade", "cancel", ALL)


def test_an_index_of_statements_forgets_the_payments_that_were_given_up(site: Site) -> None:
    def pay(amount: int) -> int:
        call = {"transfer": {"from": "DE77100000000000000000", "to": "ann", "amount": amount}}
        return int(site.run("tx", "send", json.dumps(call), "--key=genesis/keys")["height"])

    def balances_up_to(height: int, name: str) -> list[str]:
        """Asks a new follower, which takes over the index of the one before."""
        api, home = follower(site, site.folder / name), site.folder / name
        (home / "statements").symlink_to(site.folder / "index")
        with running([PROGRAM, "node", "--home", home, "--statements"], home / "own.log"):
            url = f"http://{api}/v1/statement?account=ann&from=1&to={height}"
            statement = json.loads(eventually("the statement", lambda: fetch(url)))
        return [it["postings"][0]["after"] for it in statement["calls"]] + [statement["closing"][0]["amount"]]

    def work() -> None:
        assert balances_up_to(pay(20), "before") == ["1", "21", "21"]

    (site.folder / "index").mkdir()
    site.run("tx", "send", '{"open": {"account": "ann"}}', "--key=net/keys/0.key")
    pay(1)
    lose_the_blocks_of(site, work)
    assert balances_up_to(pay(300), "after") == ["1", "301", "301"]


def test_the_feed_names_a_loss_before_it_waits_for_the_cursors_block(site: Site) -> None:
    lose_the_blocks_of(site, lambda: site.go_on(0))
    url = f"{site.apis[0]}/v1/feed?from=1000000.0&wait=60"
    assert "a recovery gave up" in urllib3.request("GET", url, timeout=50, retries=False).json()["detail"]


def test_a_payment_that_is_signed_offline_runs_after_a_loss(site: Site) -> None:
    def send(*options: str) -> CompletedProcess[str]:
        terms = ["--key=net/keys/0.key", "--chain-id", site.chain_id, f"--expires={site.go_on(0) + 50}"]
        signed = site.run("tx", "sign", '{"open": {"account": "new"}}', *terms, *options)
        (site.folder / "payment").write_text(json.dumps(signed))
        return attempt("tx", "send", "--signed=payment", "--node", site.apis[0], cwd=site.folder)

    lose_the_blocks_of(site, lambda: None)
    tag = site.run("status")["void"]["nonce_tag"]
    ended = send()
    assert ended.returncode in (3, 4) and f"--nonce-tag {tag}" in ended.stderr, ended.stdout + ended.stderr
    ended = send("--nonce-tag", tag)
    assert ended.returncode == 0, ended.stdout + ended.stderr


def test_homes_at_different_snapshots_before_a_lost_change_take_the_first_apply(site: Site) -> None:
    site.go_on(0)
    site.run("snapshot", "save", "--out=early")
    site.go_on(0, past=130)
    site.run("snapshot", "save", "--out=late")
    newcomer = site.run("keys", "new", "--out=newcomer")["public"][0]
    site.run("upgrade", "roster", "--height=+60", "--add-operator", newcomer, ALL)
    eventually("the change", lambda: site.run("upgrade", "status")["epoch"])
    for node in range(4):
        site.go_on(node)
    follower(site, site.folder / "new")
    assert (site.folder / "new/history/handovers").exists()
    site.down()
    for home, snapshot in zip(site.homes, ["late", "early", "early"], strict=False):
        site.run("snapshot", "restore", snapshot, "--home", home, "--discard-newer")
    shutil.rmtree(site.homes[3])
    shutil.copytree(site.folder / "net/key-backups/node3", site.homes[3])
    # A new home gets the handovers when it is made. Without them it may fetch an old state first, and not be empty.
    (site.homes[3] / "history").mkdir()
    shutil.copy(site.folder / "new/history/handovers", site.homes[3] / "history")
    site.start(*site.homes)

    testimony = f"{site.apis[3]}/v1/recovery"
    eventually("the empty home", lambda: json.loads(fetch(testimony) or "{}").get("last", 0) is None)

    eventually("a draft", lambda: site.draft(site.apis).returncode == 0)
    site.run("recover", "sign", "draft", ALL, "--out=signed", "--accept-loss")
    site.run("recover", "apply", "signed", "--node", ",".join(site.apis))
    for node in range(4):
        site.go_on(node)


def test_a_recovery_may_be_repeated_while_blocks_come_and_ends_no_later_stop(site: Site) -> None:
    site.go_on(0)
    site.down()
    for home in site.homes[2:]:
        site.run("node", "release", "--home", home)
        shutil.rmtree(home / "consensus")
    site.start(*site.homes)
    site.tell(site.homes[2:], "release", "--last-witness-is-gone")
    eventually("a recovery", site.recover)
    site.go_on(0, past=site.go_on(1))
    eventually("a repeat", lambda: site.ask("recover", "apply", "signed", apis=site.apis).returncode == 0)

    for home in site.homes[2:]:
        stop(home)
    # A node that has just started serves no block that was still under way, and has yet to find that the chain has stopped.
    for home in site.homes[:2]:
        stop(home)
    site.start(*site.homes[:2])
    for _ in range(2):
        ended = site.ask("recover", "apply", "signed", apis=site.apis[:2])
        assert ended.returncode == 3 and "an earlier recovery" in ended.stderr, ended.stderr
        eventually("the second stop", lambda: has_stopped(site.apis[0]))


def test_an_old_home_leaves_its_connections_to_its_successor(site: Site) -> None:
    def node(index: int) -> dict[str, object]:
        return dict(json.loads(fetch(f"{site.apis[index]}/v1/node") or "{}"))

    lose_the_blocks_of(site, lambda: site.go_on(0, past=site.go_on(0)))
    stop(site.folder / "backup/node0")
    site.start(site.homes[0])
    eventually("its halt", lambda: node(0).get("condition") == "halted")
    eventually("free connections", lambda: all(node(it).get("connected_peers") == 2 for it in (1, 2, 3)))
    assert node(0)["condition"] == "halted"


def test_the_chain_goes_on_from_a_last_block_that_only_a_snapshot_had(site: Site) -> None:
    site.go_on(0)
    site.down()
    shutil.copytree(site.folder / "net", site.folder / "backup")
    site.up()
    # Between two blocks, and at once. Votes for a further block that no backup has would rightly stop the chain.
    assert fetch(f"{site.apis[0]}/v1/blocks/{site.go_on(0) + 1}?wait=20")
    with ThreadPoolExecutor() as pool:
        list(pool.map(stop, site.homes[1:]))
    height = site.run("snapshot", "save", "--node", site.apis[0], "--out=last")["height"]
    stop(site.homes[0])
    backups = [site.folder / "backup" / home.name for home in site.homes]
    site.run("snapshot", "restore", "last", "--home", backups[1])
    site.start(*backups)
    first = site.apis[0].removeprefix("http://")
    eventually("the last block", lambda: height_of(first) >= height)
    eventually("a later block", lambda: height_of(first) > height)

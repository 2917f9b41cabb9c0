"""Calls and motions fail for the node's own reasons. Each block is then read, and no node may mind."""

import json
import re
from collections.abc import Callable
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path
from string import ascii_lowercase

from harness import PROGRAM, ROOT, RUNTIMES, attempt, eventually, fetch, follower, own_ports, running
from stepwise_client import calls
from story import ALL, Reader, Story, read_blocks

SOURCE = (ROOT / "crates/ledger/types/src/reason.rs").read_text()
WORDS = dict(re.findall(r'^    (\w+) = "(.*)",$', SOURCE, re.MULTILINE))

# In the order of failing.wat.
OF_CALLS = """
    OutOfGas DeepStack Unreachable Division IndirectCall OutsideMemory LongBody LongAccount LongKey AccountNotText
    HeaderDeleted NoHeader ManyReads ManyWrites Destroys Creates Unlisted MalformedHoldings LargeHoldings NoLedger
    ManyHoldings
"""
AROUND_THOSE = "Trapped UnreadableHoldings"
# In the order of failing_layout.wat.
OF_A_LAYOUT = "UnfitRequest UnneededGuard ManyGuards OffRate InConvert InOldHoldings "
BESIDE_THOSE = "UnfitCell InCells InNewHoldings NotReady MalformedPlaces"
OF_CHANGES = "UnusableNewcomer NewcomerNotReady Incomplete"
WHILE_PROVISIONAL = """
    Provisional RevertedHoldings InRevert ChangedByReturn OtherProvisional OtherReturn ReturnPending Uncorrectable
    OtherMigration MigrationOpen ZeroCeiling
"""
OF_MOTIONS = """
    NoMigration NothingPending LightBlock UnusableMember ManyKeys Pending OlderLayout ShortNotice ChangePending
    OlderProtocol BadBlockTime SameBlockTime CutsNotice NotOnRoster SmallRoster NoCorrection LayoutPending
    NotProvisional SameLayout NotHeld AllHeld TooManyHolds NoCode OtherReplaced BadCapacity
"""
OF_CORRECTIONS = "OtherCode CorrectionOpen CorrectionHeld"
# These park an item or mark a report, and fail no call or motion.
OF_NEITHER = """
    InBegin InStep InFinish ItemHoldings OtherOwner AccountHoldings ManyUnsettled SameKey SameKeyAt EarlyEntries NoRoundTrip
    CarriedCells UnfitGift UnbalancedGift Unconfirmed
"""
# A devnet's change is locked in for only two blocks, which no test can be sure to hit. And a call may be
# only half as long as an input.
UNMET = "LockedIn LongInput"

FAR, HASH = 1_000_000, "ab" * 32


def says(text, name):
    return re.search(".*".join(map(re.escape, WORDS[name].split("{}"))), text)


class Failures(Story):
    """Notes the words of each failure."""

    def __init__(self, folder, **options):
        super().__init__(folder, block_time="200ms", **options)
        self.said = []

    def fail(self, kind, **fields):
        self.send(0, kind, " ", **fields)
        self.said.append(self.ran[-1][1].error)
        return self.said[-1]

    def move(self, action):
        """Approves a motion that no command need draft."""
        file = self.folder / "proposal.json"
        file.unlink(missing_ok=True)
        self.run("upgrade", "remove-members", self.members[1], "--out", file)
        file.write_text(json.dumps(json.loads(file.read_text()) | {"action": action}))
        return attempt("upgrade", "approve", file, ALL, "--yes", "--node", self.apis[0], cwd=self.folder)

    def passes(self, action):
        ended = self.move(action)
        assert ended.returncode == 0, ended

    def refused(self, *actions):
        for ended in map(self.move, actions):
            assert ended.returncode != 0, ended
            self.said.append(ended.stdout + ended.stderr)


@contextmanager
def meeting(names, folder, **options):
    """A network that must meet all these reasons, and then show every block."""
    with Failures(folder, **options) as net:
        api = f"http://{follower(net, folder / 'index')}"
        with running([PROGRAM, "node", "--home", folder / "index", "--statements"], folder / "index.log"):
            eventually("the follower", lambda: fetch(f"{api}/readyz"))
            net.send(0, "open", account="ann")
            yield net
            assert not [name for name in names.split() if not says("\n".join(net.said), name)], net.said
            last, read = net.height(), Reader([net.apis[0], api])
            eventually("the index", lambda: fetch(f"{api}/v1/balance?account=ann&at={last}"))
            listed = {call["id"]: call.get("error") for call in read_blocks(read, net.ran[0][1].height, last)}
            assert all(listed[sent.id] == getattr(outcome, "error", None) for sent, outcome in net.ran)
            for number in range(read.same("/v1/upgrade", "sequence")):
                read.same("/v1/decisions/{sequence}", sequence=number)
            read.each("/v1/briefing")
        for log in [folder / "index.log", *(home / "node.log" for home in net.homes)]:
            assert "halted" not in log.read_text() and "met a bug" not in log.read_text()


def upgrade(**terms):
    usual = {"code_hash": HASH, "layout": 2, "height": FAR, "ceiling": {}, "skip_trial": True}
    return {"upgrade": usual | terms}


def roster(**terms):
    lists = ["add_operators", "add_validators", "remove_operators", "remove_validators"]
    return {"roster": {"height": FAR} | {name: [] for name in lists} | terms}


def block_time(ms):
    return {"block_time": {"block_time_ms": ms, "height": FAR // 2}}


def correct(height, code=HASH):
    return {"correct": {"calls": 2, "code_hash": code, "enactment_height": height, "root": HASH}}


def test_every_reason_is_in_one_list():
    lists = [OF_CALLS, AROUND_THOSE, WHILE_PROVISIONAL, OF_MOTIONS, OF_CORRECTIONS, OF_NEITHER, UNMET]
    lists += [OF_A_LAYOUT, BESIDE_THOSE, OF_CHANGES]
    assert sorted(" ".join(lists).split()) == sorted(WORDS)


def test_calls_that_the_host_fails(tmp_path):
    with meeting(OF_CALLS + AROUND_THOSE, tmp_path, modules=["marrow-v2"]) as net:
        net.reach(net.lock_in("--code", ROOT / "tests/failing.wasm", "--skip-trial"))
        for letter, name in zip(ascii_lowercase, OF_CALLS.split(), strict=False):
            assert says(net.fail("fail", how=letter), name), (name, net.said[-1])
            net.failing_call(net.said[-1], fail={"how": letter})


def test_motions_that_cannot_be_carried_out(tmp_path):
    with meeting(OF_MOTIONS, tmp_path) as net:
        genesis = json.loads(fetch(f"{net.apis[0]}/v1/genesis"))
        protocol = {"height": FAR, "leave_behind": True, "protocol": {"version": 1, "fingerprint": HASH}}
        net.refused(
            upgrade(replaces=HASH),
            *["pause", "cancel", "stop_correction", {"confirm": 1}, {"lift": None}, {"hold": "x" * 999}],
            *[{"block_weight": 1}, {"add_members": genesis["operators"][:1]}, {"protocol": protocol}],
            {
                "member_keys": {
                    "member": net.members[0],
                    "keys": [net.new_key(f"key{it}") for it in range(17)],
                }
            },
            *[upgrade(layout=0), upgrade(height=1), upgrade(layout=1, mode="provisional")],
            *[block_time(1), block_time(200), roster(remove_operators=net.members[:1])],
            roster(remove_operators=genesis["operators"][1:]),
            {"capacity": {"capacity": 0, "height": FAR}},
        )
        for passed, refused in [
            (upgrade(), [upgrade(), correct(1)]),
            ("cancel", []),
            (
                roster(add_operators=[net.new_key("operator")]),
                [roster(add_operators=[net.new_key("other")]), block_time(100)],
            ),
            ("cancel", []),
            ({"hold": None}, [{"lift": "transfer"}]),
        ]:
            net.passes(passed)
            net.refused(*refused)
        # It gets a longer notice whenever it was decided too late.
        heights = (net.height() + (16 << doubling) for doubling in range(5))
        net.reach(next(height for height in heights if net.move(upgrade(height=height)).returncode == 0))
        net.said.append(json.dumps(net.run("upgrade", "status")["ended"]))


def test_what_a_provisional_upgrade_or_a_correction_rules_out(tmp_path):
    with meeting(WHILE_PROVISIONAL + OF_CORRECTIONS, tmp_path, accounts=2000) as net:
        net.run("tx", "send", calls.transfer("DE77100000000000000000", "ann", 5000), "--key=genesis/keys")
        net.enact("faulty/marrow-v2-lossy", "--provisional", "--skip-trial", "--items-per-block=1")
        enacted = net.run("upgrade", "status")["ended"]["upgrade"]["terms"]
        for amount in ["777", "888", "999"]:
            net.fail("place_hold", account="ann", hold="1", amount=amount, memo="rent")
        net.refused({"confirm": 1}, upgrade(mode="return"), upgrade(layout=3), {"pace": {"items": 0}})
        net.refused(correct(1), correct(enacted["height"]))
        first = json.loads(fetch(f"{net.apis[0]}/v1/genesis"))["code_hash"]
        net.passes(upgrade(mode="return", layout=1, code_hash=first))
        net.refused({"confirm": enacted["height"]})
        net.passes("cancel")
        net.passes({"confirm": enacted["height"]})
        net.refused(correct(enacted["height"]))
        net.passes({"hold": None})
        net.passes(correct(enacted["height"], enacted["code_hash"]))
        net.refused({"lift": None}, upgrade(layout=3))


def lapse(net: Failures, field: str, action: Callable[[int], object], wanted: str, *upload: object) -> None:
    """Lets a change lapse. It gets a longer notice whenever a busy machine has kept it from the wanted reason."""
    for doubling in range(5):
        height = net.height() + (16 << doubling)
        if net.move(action(height)).returncode == 0:
            if upload:
                attempt("upgrade", "upload", "--code", *upload, "--node", net.apis[0], cwd=net.folder)
            net.reach(height)
            net.said.append(json.dumps(net.run("upgrade", "status")[field]))
            if says(net.said[-1], wanted):
                return


def lapse_code(net: Failures, module: Path, layout: int, wanted: str) -> None:
    terms = {"code_hash": sha256(module.read_bytes()).hexdigest(), "layout": layout, "skip_trial": False}
    lapse(net, "ended", lambda height: upgrade(height=height, **terms), wanted, module)


def test_what_registers_a_rate_or_an_inverse_rule_out(tmp_path: Path) -> None:
    with meeting(OF_A_LAYOUT + BESIDE_THOSE, tmp_path, modules=["marrow-v2"]) as net:
        module, trapping = ROOT / "tests/failing_layout.wasm", tmp_path / "trapping.wasm"
        net.reach(net.lock_in("--code", ROOT / "tests/failing.wasm", "--skip-trial"))
        trapping.write_bytes(module.read_bytes().replace(b"holdings trap: 0", b"holdings trap: 1"))
        lapse_code(net, trapping, 3, "InNewHoldings")
        net.reach(enacted := net.lock_in("--code", module, "--provisional", "--skip-trial"))
        for letter, name in zip(ascii_lowercase, OF_A_LAYOUT.split(), strict=False):
            assert says(net.fail("fail", how=letter), name), (name, net.said[-1])
            net.failing_call(net.said[-1], fail={"how": letter})
        net.passes({"confirm": enacted})
        net.failing_call(net.fail("fail", how="e"), fail={"how": "e"})

        def is_refused_unrun() -> object:
            unreadable = net.client.sign(net.keys[0], json.dumps({"fail": {"how": "z"}}))
            net.said.append(str(net.client.settle(unreadable, never_sent=True)))
            return says(net.said[-1], "MalformedPlaces")

        eventually("the refusal", is_refused_unrun)


def test_changes_that_lack_a_newcomer_or_a_register(tmp_path: Path) -> None:
    with meeting(OF_CHANGES, tmp_path, accounts=2000, modules=["marrow-v2", "marrow-v3"]) as net:
        net.run("ceremony", "card", "--name=Fifth", f"--address=127.0.0.1:{own_ports(1)[0]}", "--out=fifth")
        draft = net.run(
            "upgrade", "roster", "--add-validator=fifth/card.json", f"--height={FAR}", "--out=add"
        )
        (absent,) = draft["action"]["roster"]["add_validators"]
        net.refused(roster(add_validators=[absent | {"address": "x" * 999}]))
        lapse(net, "roster_change", lambda it: roster(add_validators=[absent], height=it), "NewcomerNotReady")
        net.enact("marrow-v4", "--skip-trial", "--items-per-block=1")
        lapse_code(net, RUNTIMES / "marrow-v4.1.wasm", 4, "Incomplete")

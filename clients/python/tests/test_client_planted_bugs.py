"""Plants one bug at a time in a copy of the client, and expects a named test to catch it."""

import shutil
import subprocess
import sys

import pytest
from harness import HANG_SECONDS, ROOT

pytestmark = pytest.mark.offline

CLIENT = ROOT / "clients/python"

# The file, the right text, the wrong text, and part of the name of the test that must fail.
BUGS = {
    "byte order": ("signing.py", 'expires.to_bytes(8, "big")', 'expires.to_bytes(8, "little")', "vectors"),
    "fixed nonce": ("signing.py", "os.urandom(16)", "bytes(16)", "distinct"),
    "takes floats": ("calls.py", "type(number) is not int", "False", "amounts"),
    "rounds": ("answers.py", 'int(row["balance"])', 'int(float(row["balance"]))', "amounts"),
    "forgets a lost copy": (
        "client.py",
        'refused = f"; a copy',
        'return Expired() or f"',
        "after_a_lost_answer",
    ),
    "forgets an earlier copy": ("client.py", "if never_sent and", "if True and", "repeat_is_never"),
    "gives up as expired": ("client.py", 'Unknown(f"no final', 'Expired() or (f"no final', "no_answer"),
    "expires early": ("client.py", "< transaction.expires", "< transaction.expires - 1", "may_still_run"),
    "misses the first block": ("signing.py", "WINDOW_BLOCKS = 100", "WINDOW_BLOCKS = 99", "forgotten"),
    "misses the last block": ("signing.py", "self.expires + 1", "self.expires", "forgotten"),
    "skips a pruned block": ("client.py", "gone = height", "pass", "forgotten"),
    "stays with one node": ("client.py", "self._nodes.move_on()", "pass", "cut_off"),
    "ignores Retry-After": ("problems.py", "max(rest, REST_SECONDS)", "REST_SECONDS", "retry_after"),
    "stalls on a parked item": (
        "nodes.py",
        "setback.type not in ABOUT_THE_REQUEST |",
        "setback.type not in",
        "parked",
    ),
    "absent by default": ("client.py", 'body["result"] is None', 'body.get("result") is None', "absent"),
    "goes back": ("client.py", 'body["height"] < newest', "False", "never_go_back"),
    "any chain": ("nodes.py", "chain_id != self._chain_id", "False", "another_chain"),
    "needs the header": (
        "nodes.py",
        "named is None:",
        "named is None and not (named := self._chain_id):",
        "comes_to",
    ),
    "one node's end": ("client.py", "max(self.height, latest)", "latest", "lagging"),
    "one witness": ("nodes.py", "// 3 + 1 if", "// 4 + 1 if", "a_third"),
    "believes a status": ("client.py", "said.count(outcome) >= self._nodes.deciding", "True", "one_liar"),
    "believes a block": ("client.py", "said.count(answer) >= self._nodes.deciding", "True", "one_liar"),
    "believes a rare block": ("client.py", "deadline, self._nodes.deciding", "deadline", "one_liar"),
    "believes a refusal": ("client.py", "flawed + 1) >= self._nodes.witnesses", "1)", "one_liar"),
    "believes a height": ("nodes.py", "in tips) >= needed", "in tips) >= 1", "one_liar"),
    "one of two decides": ("nodes.py", "deciding = 2 if", "deciding = 1 if", "one_liar_of_two"),
    "a failure stands alone": (
        "client.py",
        "return isinstance(outcome, Succeeded)",
        "return True",
        "only_a_success",
    ),
    "believes a page": ("nodes.py", "said) >= self.deciding", "said) >= 1", "fake_the_feed"),
    "lowers without a node": ("nodes.py", "len(heights) == len(self._nodes)", "True", "own_payment_after"),
    "forgets another thread": ("nodes.py", ", self._seen_lately.get()", "", "settles_meanwhile"),
    "one page": ("client.py", "if after is None", "if True", "paged"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(tmp_path, bug):
    name, right, wrong, test = BUGS[bug]
    shutil.copytree(CLIENT / "src", tmp_path / "src", ignore=shutil.ignore_patterns("__pycache__"))
    file = tmp_path / "src/stepwise_client" / name
    assert file.read_text().count(right) == 1
    file.write_text(file.read_text().replace(right, wrong))
    command = [sys.executable, "-m", "pytest", "-x", "--disable-plugin-autoload", "-k", test]
    command += ["-o", f"pythonpath=tests {tmp_path / 'src'}"]
    command += [CLIENT / f"tests/test_client_{part}.py" for part in ("payments", "reads", "forks")]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=HANG_SECONDS, check=False)
    assert "1 failed" in ended.stdout, ended.stdout + ended.stderr

"""The alert rules, their runbook and the Grafana dashboard, against promtool and a running node."""

import json
import re
import subprocess
from signal import SIGKILL
from urllib.parse import urlencode

import yaml
from harness import PROGRAM, ROOT, RUNTIMES, eventually, fetch, own_ports, running

MONITORING = ROOT / "packaging/monitoring"
RULES = yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"][0]["rules"]
PANELS = json.loads((MONITORING / "grafana.json").read_text())["panels"]


def test_promtool_accepts_the_rules_and_each_fires_only_when_it_should():
    subprocess.run(["promtool", "check", "config", MONITORING / "prometheus.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/alerts_test.yml"], check=True)


def test_each_alert_has_a_test_and_a_runbook_entry():
    alerts = [rule["alert"] for rule in RULES]
    assert re.findall(r"^## (\w+)$", (ROOT / "docs/operate/alerts.md").read_text(), re.MULTILINE) == alerts
    assert (
        re.findall(r'expr: ALERTS\{alertname="(\w+)"', (ROOT / "tests/alerts_test.yml").read_text()) == alerts
    )
    assert all(
        it["annotations"]["runbook"] == f"docs/operate/alerts.md#{it['alert'].lower()}" for it in RULES
    )


def test_prometheus_finds_data_for_every_rule_and_panel(devnet, tmp_path):
    config = (MONITORING / "prometheus.yml").read_text().replace("15s", "1s")
    config = config.replace("127.0.0.1:7700", devnet.apis[0].removeprefix("http://"))
    (tmp_path / "prometheus.yml").write_text(config.replace("alerts.yml", str(MONITORING / "alerts.yml")))
    address = f"127.0.0.1:{own_ports(1)[0]}"

    def has_data(query):
        answer = fetch(f"http://{address}/api/v1/query?{urlencode({'query': query})}")
        return answer and json.loads(answer)["data"]["result"]

    panels = [target["expr"] for panel in PANELS for target in panel["targets"]]
    panels = [query.replace("$instance", ".*").replace("$__rate_interval", "1m") for query in panels]
    # No request of this test is refused, so that one label has no series.
    rules = " ".join(rule["expr"] for rule in RULES).replace('{code="429"}', "")
    wanted = {*panels, *re.findall(r"\b(?:stepwise_\w+|up)(?:\{[^}]*\})?", rules)}
    before = {query for query in wanted if "upgrade" in query}

    code = RUNTIMES / "marrow-v2.wasm"
    # Debian's build has default paths outside the working folder.
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={address}"]
    with running(["prometheus", *options], tmp_path / "prometheus.log", cwd=tmp_path):
        devnet.run("upgrade", "propose", "--code", code, "--height=100000", "--key=net/operators")
        devnet.run("upgrade", "upload", "--code", code)
        for query in before:
            eventually(query, lambda query=query: has_data(query))
        devnet.run("upgrade", "cancel", "--key=net/operators")
        devnet.schedule("--items-per-block=1")
        with running(
            [PROGRAM, "load", "--dir=net", "--rate=10"], tmp_path / "load.log", SIGKILL, cwd=tmp_path
        ):
            for query in wanted - before:
                eventually(query, lambda query=query: has_data(query))
        assert not has_data("stepwise_misspelt")
        served = json.loads(fetch(f"http://{address}/api/v1/label/__name__/values"))["data"]

    names = {
        re.sub("^stepwise_|_(bucket|sum|count)$", "", name) for name in served if name.startswith("stepwise_")
    }
    manual = (ROOT / "docs/operate/monitoring.md").read_text()
    assert {name for name in names if not re.search(rf"`{name}[`{{]", manual)} == set()

"""The recipe of docs/operate/install.md, with its commands as they stand and a real nginx at each end."""

import json
import re
import socket
import subprocess

import urllib3
from harness import HANG_SECONDS, ROOT, RUNTIMES, eventually, fetch, own_ports, running


def test_only_a_client_with_a_certificate_gets_through(devnet, tmp_path):
    certificates = tmp_path / "stepwise"
    certificates.mkdir()
    recipe = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/operate/install.md").read_text(), re.DOTALL)[0]
    subprocess.run(["bash", "-ec", recipe], cwd=certificates, check=True)
    outer, inner = own_ports(2)
    sites = "".join((ROOT / "packaging/proxy" / name).read_text() for name in ["node.conf", "client.conf"])
    places = {
        "127.0.0.1:7700": devnet.apis[0].removeprefix("http://"),
        "node.example:7743": f"127.0.0.1:{outer}",
        "listen 7743": f"listen 127.0.0.1:{outer}",
        "127.0.0.1:7744": f"127.0.0.1:{inner}",
    }
    for documented, here in places.items():
        sites = sites.replace(documented, here)
    folders = "".join(
        f"{kind}_temp_path temp;" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    frame = "daemon off; master_process off; pid nginx.pid; events {}"
    (tmp_path / "nginx.conf").write_text(f"{frame} http {{ access_log off; {folders}\n{sites} }}")

    def curl(*options):
        target = ["--resolve", f"node.example:{outer}:127.0.0.1", f"https://node.example:{outer}/v1/status"]
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--cacert", "node.crt", *options, *target]
        return subprocess.run(command, cwd=certificates, capture_output=True, check=False)

    with running(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"], tmp_path / "nginx.log"):
        eventually("the proxies", lambda: fetch(f"http://127.0.0.1:{inner}/readyz"))
        chain = json.loads(curl("--cert", "client.crt", "--key", "client.key").stdout)["chain_id"]
        assert curl().returncode != 0
        assert curl("--cert", "node.crt", "--key", "node.key").returncode != 0
        for host, status in [("localhost", b"200"), ("page.example", b"403")]:
            ask = ["curl", "--silent", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}"]
            url = f"http://127.0.0.1:{inner}/v1/status"
            assert subprocess.check_output([*ask, "-H", f"Host: {host}:{inner}", url]) == status

        # Each of these is answered by the node itself, which the header shows.
        large = urllib3.request(
            "POST", f"http://127.0.0.1:{inner}/v1/recovery", body=b" " * (9 << 20), timeout=HANG_SECONDS
        )
        assert (large.status, large.headers.get("Stepwise-Chain")) == (400, chain)
        with socket.create_connection(("127.0.0.1", inner), HANG_SECONDS) as unfinished:
            head = b"POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000000\r\n\r\n"
            unfinished.sendall(head + b" " * 100_000)
            assert chain.encode() in unfinished.recv(4096), "the body was spooled"

        node, code = f"--node=127.0.0.1:{inner}", RUNTIMES / "marrow-v2-padded.wasm"
        sent = devnet.run("tx", "send", '{"open": {"account": "alice"}}', "--key=genesis/keys/0.key", node)
        assert sent["status"] == "succeeded"
        devnet.run("upgrade", "propose", "--code", code, "--height=100000", "--key=net/operators", node)
        devnet.run("upgrade", "upload", "--code", code, node)
        devnet.run("snapshot", "save", "--chain-id", chain, "--out=snapshot", node)

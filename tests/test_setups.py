"""Disks, files, buckets and environments as people have them."""

import base64
import hashlib
import json
import os
import socket
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from urllib.parse import parse_qs, urlsplit

import pytest
from harness import PROGRAM, attempt, eventually, fetch, follower, own_ports, running, stepwise

BARE = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}


def test_a_new_disk_takes_a_home_and_keeps_its_own_folder(tmp_path):
    def disk(name):
        (tmp_path / name / "lost+found").mkdir(parents=True)
        return tmp_path / name

    stepwise(
        "node", "witness", "--home", disk("witness"), "--api=127.0.0.1:7710", "--validator", "0" * 63 + "1"
    )
    stepwise("genesis", "generate", "--accounts=20", "--out", disk("genesis"))
    (tmp_path / "bad.csv").write_text("no ledger\n")
    assert attempt("genesis", "import", tmp_path / "bad.csv", "--out", disk("failed")).returncode != 0
    assert all((tmp_path / name / "lost+found").is_dir() for name in ["witness", "genesis", "failed"])
    (disk("used") / "notes.txt").touch()
    assert "notes.txt" in attempt("genesis", "generate", "--accounts=20", "--out", tmp_path / "used").stderr


def test_no_request_goes_through_the_environments_proxy():
    # This address reaches this machine, and is no loopback address.
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        env = {name: url for name in ["HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"]}
        for scheme in ["http", "https"]:
            node = f"{scheme}://:token@0.0.0.0:{own_ports(1)[0]}"
            assert attempt("status", "--node", node, "--timeout=200ms", env=env).returncode == 4
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()


class StrictBucket(BaseHTTPRequestHandler):
    """It is write-once, has another program's keys, and takes only the current credentials."""

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), "ETag": '"1"', **headers}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers["x-amz-security-token"] != self.server.token:
            return self.answer(403)
        if self.headers["x-amz-checksum-sha256"] != base64.b64encode(hashlib.sha256(body).digest()).decode():
            return self.answer(400)
        is_new = self.server.files.setdefault(self.path.removeprefix("/books/"), body) is body
        return self.answer(200 if is_new else 412)

    def do_GET(self):
        url, files = urlsplit(self.path), dict(self.server.files)
        if query := parse_qs(url.query):
            prefix, after = query["prefix"][0], query.get("start-after", [""])[0]
            keys = sorted(key for key in files if key.startswith(prefix) and key > after)
            keys = [key for key in keys if "delimiter" not in query or "/" not in key[len(prefix) :]]
            entry = "<Contents><Key>{}</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            return self.answer(
                200, f"<ListBucketResult>{''.join(map(entry.format, keys))}</ListBucketResult>".encode()
            )
        body = files[url.path.removeprefix("/books/")]
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        part = body[first : last + 1]
        return self.answer(206, part, Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(body)}")


@pytest.mark.parametrize("devnet", [{"block_time": "100ms", "accounts": 200}], indirect=True)
def test_a_follower_with_edited_files_archives_to_a_strict_bucket_once_its_keys_are_renewed(devnet, tmp_path):
    def give_keys(token):
        lines = ["[default]", "aws_access_key_id=a", "aws_secret_access_key=b", f"aws_session_token={token}"]
        (tmp_path / "keys.ini").write_text("\r\n".join(lines))

    def notices():
        return [it["kind"] for it in json.loads(fetch(f"http://{api}/v1/node") or "{}").get("notices", [])]

    home = tmp_path / "follower"
    api = follower(devnet, home)
    (home / "config.toml").write_text((home / "config.toml").read_text(), "utf-16", newline="\r\n")
    key = json.loads((home / "genesis.json").read_text())["validators"][0]["identity"]
    (home / "names.toml").write_text(f'{key} = "Cre\u0301dit\u00a0Sud"', "utf-16")
    give_keys("expired")
    with ThreadingHTTPServer(("127.0.0.1", 0), StrictBucket) as bucket:
        bucket.token, bucket.files = "renewed", {"chain//odd": b"", "chain/0//odd": b"", "chain/..": b""}
        Thread(target=bucket.serve_forever, daemon=True).start()
        env = BARE | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{bucket.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "keys.ini"),
        }
        node = [PROGRAM, "node", "--home", home, "--history-archive=s3://books/chain"]
        with running(node, tmp_path / "follower.log", env=env):
            eventually("the notice", lambda: "archive-failing" in notices())
            checks = json.loads(attempt("--json", "node", "ready", "--home", home).stdout)["checks"]
            assert [it["holds"] for it in checks if it["name"] == "archive"] == [False]
            give_keys("renewed")
            eventually("a file", lambda: any(key.endswith(".blocks") for key in [*bucket.files]))
            assert "archive-failing" not in notices()
            assert "Crédit Sud" in fetch(f"http://{api}/v1/validators")
        bucket.shutdown()

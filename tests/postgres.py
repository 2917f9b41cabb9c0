"""A real PostgreSQL server that goes away with its test."""

import os
import shutil
import subprocess
import tempfile
from contextlib import contextmanager
from itertools import count
from pathlib import Path

import psycopg
from harness import eventually

# The server refuses to run as root.
USER = "nobody" if os.geteuid() == 0 else None


class Postgres:
    """It listens only on a socket in its own folder."""

    def __init__(self):
        self.programs = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
        self.folder, self.numbers = Path(tempfile.mkdtemp(prefix="postgres-")), count()
        shutil.chown(self.folder, USER or os.geteuid())
        self.run("initdb", "--username=mirror", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync")
        self.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.crash()
        shutil.rmtree(self.folder)

    def run(self, program, *arguments):
        command = [self.programs / program, "--pgdata=data", *arguments]
        subprocess.run(command, cwd=self.folder, user=USER, check=True, stdout=subprocess.DEVNULL)

    def start(self):
        self.run("pg_ctl", "start", "--log=log", f"--options=-k {self.folder} -h ''")

    def crash(self):
        """Stops it with no checkpoint, so that it must recover from its log."""
        self.run("pg_ctl", "stop", "--mode=immediate")

    @contextmanager
    def pooler(self):
        """PgBouncer, which lends its one session for a transaction at a time. Gives what to add to a connection string."""
        (self.folder / "users").write_text('"mirror" ""')
        (self.folder / "pool.ini").write_text(
            f"[databases]\n* = host={self.folder}\n[pgbouncer]\nunix_socket_dir = {self.folder}\nlisten_port = 6432\n"
            "auth_type = trust\nauth_file = users\npool_mode = transaction\ndefault_pool_size = 1\n"
        )
        with subprocess.Popen(["pgbouncer", "--quiet", "pool.ini"], cwd=self.folder, user=USER) as process:
            try:
                eventually("the pooler", (self.folder / ".s.PGSQL.6432").exists)
                yield " port=6432"
            finally:
                process.kill()

    def new_database(self):
        """Gives the connection string of an empty database."""
        name, server = f"mirror{next(self.numbers)}", f"host={self.folder} user=mirror"
        with psycopg.connect(f"{server} dbname=postgres", autocommit=True) as connection:
            connection.execute(f"CREATE DATABASE {name}")
        return f"{server} dbname={name}"

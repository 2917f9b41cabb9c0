"""A real PostgreSQL server that goes away with its test."""

import os
import shutil
import subprocess
import tempfile
from itertools import count
from pathlib import Path

import psycopg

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

    def new_database(self):
        """Gives the connection string of an empty database."""
        name, server = f"mirror{next(self.numbers)}", f"host={self.folder} user=mirror"
        with psycopg.connect(f"{server} dbname=postgres", autocommit=True) as connection:
            connection.execute(f"CREATE DATABASE {name}")
        return f"{server} dbname={name}"

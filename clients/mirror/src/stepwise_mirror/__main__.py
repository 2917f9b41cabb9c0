"""Keeps the schema `stepwise` of a PostgreSQL database caught up with a ledger's feed."""

import argparse
import gc
import json
import logging
import os
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import BinaryIO

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from stepwise_client import Balances, Client, FeedPage, OtherHistory, Pruned, Refused, Tls, Unavailable

from . import database

PAGE_CALLS = 10_000
WAIT_SECONDS = 20
REST_SECONDS = 1
PASSING = (
    Unavailable,
    psycopg.OperationalError,
    psycopg.errors.IdleInTransactionSessionTimeout,
    psycopg.errors.TransactionTimeout,
    psycopg.errors.ReadOnlySqlTransaction,  # A standby that has yet to be promoted.
)
# Without these, a host that goes dark holds the mirror for as long as TCP tries, which is a quarter of an hour or more.
CONNECTION_LIMITS = {
    "connect_timeout": "10",
    "tcp_user_timeout": "30000",
    "keepalives_idle": "10",
    "keepalives_interval": "5",
    "keepalives_count": "4",
}

log = logging.getLogger("stepwise-mirror")


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    for option, value, text in [
        ("database", "URL", "a PostgreSQL connection string; the usual PG variables fill it in"),
        ("node", "URL,...", "the nodes to read from"),
        ("tls-ca", "FILE", "the certificate that vouches for https nodes"),
        ("tls-cert", "FILE", "the certificate to show to them"),
        ("tls-key", "FILE", "its private key"),
    ]:
        variable = "STEPWISE_" + option.upper().replace("-", "_")
        common.add_argument(
            f"--{option}", metavar=value, default=os.environ.get(variable), help=f"{text} [{variable}]"
        )
    common.add_argument(
        "--trust-either",
        action="store_true",
        default=os.environ.get("STEPWISE_TRUST_EITHER") == "true",
        help="of two nodes, believe one while the other is out of service; only if you run both [STEPWISE_TRUST_EITHER]",
    )
    parser = argparse.ArgumentParser(prog="stepwise-mirror", description=__doc__)
    commands = parser.add_subparsers(required=True)
    parsers = {
        it: commands.add_parser(it.__name__, parents=[common], help=it.__doc__) for it in (init, run, rewind)
    }
    for command, its_parser in parsers.items():
        its_parser.set_defaults(command=command)
    parsers[init].add_argument("--chain-id", required=True, metavar="HASH", help="the chain to follow")
    parsers[init].add_argument(
        "--owner", type=str.lower, metavar="MEMBER", help="follow only this member's accounts"
    )
    opening = parsers[init].add_mutually_exclusive_group(required=True)
    opening.add_argument("--balances", metavar="FILE", help="the output of `stepwise snapshot balances`")
    opening.add_argument(
        "--accounts", metavar="FILE", help="a JSON array of ids, whose balances a node's index gives"
    )
    parsers[run].add_argument(
        "--until", type=int, metavar="HEIGHT", help="stop once this block is in the database"
    )
    parsers[rewind].add_argument("height", type=int, help="the last block that the recovery kept")
    return parser.parse_args()


def init(options: argparse.Namespace) -> None:
    """Creates the tables, with the opening balances."""
    with connect(options) as connection:
        height = database.create(
            connection, bytes.fromhex(options.chain_id).hex(), options.owner, opening(options)
        )
    log.info("the mirror starts after block %d", height)


def run(options: argparse.Namespace) -> None:
    """Follows the feed, and waits for nodes or a database that are away."""
    while True:
        try:
            with connect(options) as connection:
                connection.execute(database.END_PAUSED_COPIES)
                now = database.progress(connection)
                client = nodes(options, now.chain_id)
                harmless = range(0)
                if database.is_new(connection):
                    confirm_opening(client, now)
                    harmless = harmless_corrections(client, now)
                while True:
                    now = database.progress(connection)
                    if options.until is not None and now.complete_height >= options.until:
                        return
                    database.apply(connection, now.next, next_page(client, now, harmless))
        except PASSING as error:
            log.warning("trying again after this: %s", error)
            time.sleep(REST_SECONDS)


def confirm_opening(client: Client, now: database.Progress) -> None:
    """Requires that the chain has the block of the opening balances. Nodes get a moment to reach it."""
    deadline = time.monotonic() + WAIT_SECONDS
    while (height := client.status().height) < now.opening_height:
        if time.monotonic() > deadline:
            raise database.Unfit(
                f"the opening balances are of block {now.opening_height}, and the chain is at {height}. Unless its"
                " nodes are behind, a recovery gave that block up, or it is of another chain. Then start a new mirror"
            )
        time.sleep(REST_SECONDS)
    try:
        # These concern the block after it.
        with suppress(Refused, Pruned):
            read_feed(client, now.owner, checked_cursor(client, now), limit=1, wait=0)
    except OtherHistory:
        raise lost_opening(now) from None


def lost_opening(now: database.Progress) -> database.Unfit:
    return database.Unfit(
        f"the opening balances are of a block {now.opening_height} that the chain does not have, as after a recovery"
        " that gave it up. Start a new mirror from other balances"
    )


def harmless_corrections(client: Client, now: database.Progress) -> range:
    """The heights at which a new mirror may pass one. It spoils the pages and balances from between its upgrade and itself."""
    status = client.status()
    upgrade = status.body["migration"].get("enactment_height") or 0
    return range(upgrade, status.height + 1) if now.opening_height < upgrade else range(0)


def next_page(client: Client, now: database.Progress, harmless: range) -> FeedPage:
    cursor = checked_cursor(client, now)
    try:
        return read_feed(client, now.owner, cursor, PAGE_CALLS, WAIT_SECONDS)
    except OtherHistory:
        if now.complete_height > now.opening_height:
            raise
        raise lost_opening(now) from None
    except Refused as refusal:
        if refusal.type == "urn:stepwise:changed-hands":
            raise database.Unfit(
                f"block {now.complete_height + 1} gives an account to the member, or takes one from it. Start a new"
                " mirror from later balances. If that was a mistake, take them after its correction"
            ) from None
        if refusal.type != "urn:stepwise:corrected":
            raise
    if now.complete_height + 1 not in harmless:
        raise database.Unfit(
            f"the correction in block {now.complete_height + 1} shows that an account may have had the wrong owner,"
            " and so this mirror the wrong calls. Start a new one from balances that are taken after the correction"
        )
    return read_feed(client, now.owner, cursor, PAGE_CALLS, 0, now.complete_height + 1)


def rewind(options: argparse.Namespace) -> None:
    """Takes back the blocks that a recovery gave up."""
    with connect(options) as connection, connection.transaction():
        # A rewind replaces the cursor, so this is the nodes' last chance to say which blocks are lost.
        now = database.progress(connection)
        client = nodes(options, now.chain_id)
        # An empty page marks the cursor with its branch, so that any loss after the check is noticed. Nodes of 0.7.0 give none.
        cursor = str(options.height + 1)
        with suppress(Refused):
            cursor = client.feed(cursor, owner=now.owner, until=options.height).next
        try:
            read_feed(client, now.owner, checked_cursor(client, now), limit=1, wait=0)
        except Refused as refusal:
            if (kept := refusal.kept_height) is None:
                raise
            if options.height > kept:
                raise database.Unfit(f"the last block that the recovery kept is {kept}; give that") from None
        database.rewind(connection, options.height, cursor)
    log.info("the calls after block %d are now in stepwise.reverted_calls", options.height)


def opening(options: argparse.Namespace) -> Iterator[Balances | database.Genesis]:
    with open(options.balances or options.accounts, "rb") as file:
        if options.accounts:
            client, height, accounts = nodes(options, options.chain_id), None, None
            with suppress(ValueError):
                accounts = json.load(file)
            if not isinstance(accounts, list) or not all(isinstance(it, str) for it in accounts):
                raise ValueError(f"{file.name} must hold a JSON array of strings")
            for account in accounts:
                balances = client.statements.balance(account, height)
                height = balances.height
                if options.owner:
                    require_owner(options.owner, balances.owner, f"the account {account!r}")
                yield balances
            if height is not None:
                read_feed(client, options.owner, height + 1, limit=1, wait=0)
        else:
            yield from saved_balances(options, file)


def saved_balances(options: argparse.Namespace, file: BinaryIO) -> Iterator[Balances | database.Genesis]:
    count, end = 0, {}
    for number, line in enumerate(file, 1):
        if line.isspace():
            continue
        count += 1
        try:
            balances = Balances.parse(row := json.loads(line))
            end = dict(row.get("end", {}))
        except (ValueError, LookupError, TypeError, OverflowError):
            raise ValueError(
                f"line {number} of {file.name} is not from `stepwise snapshot balances`"
            ) from None
        require_owner(options.owner, row.get("owner"), file.name)
        yield balances
    if count == 0:
        raise database.Unfit(
            f"{file.name} is empty; a mirror starts from at least one account, so open one first"
        )
    if end.get("accounts") != count:
        raise database.Unfit(
            f"{file.name} has lost or gained lines, or is from 0.7.0; make it again with `stepwise snapshot balances`"
        )
    if balances.height == 0:
        yield database.Genesis(str(end.get("ledger_root")))


def checked_cursor(client: Client, now: database.Progress) -> str:
    cursor, has_root, root = now.next.partition(database.ROOT_FOLLOWS)
    if has_root and root != client.genesis_root():
        raise database.Unfit(
            "the opening balances are of another genesis than this chain's; start a new mirror"
        )
    return cursor


def read_feed(
    client: Client,
    owner: str | None,
    cursor: int | str,
    limit: int,
    wait: float,
    sound_until: int | None = None,
) -> FeedPage:
    page = client.feed(
        cursor, limit, wait, owner=owner, until=sound_until, past_corrections=bool(sound_until)
    )
    require_owner(owner, page.owner, "the feed that this certificate gets")
    return page


def require_owner(wanted: str | None, found: str | None, source: str) -> None:
    """A balance whose postings the feed leaves out would go wrong in silence."""
    if found != wanted:
        its, ours = (f"the member {it}" if it else "the whole ledger" for it in (found, wanted))
        raise database.Unfit(f"{source} is of {its}, and the mirror of {ours}; see `init --owner`")


def connect(options: argparse.Namespace) -> psycopg.Connection:
    given = conninfo_to_dict(options.database or "")
    limits = {
        name: it
        for name, it in CONNECTION_LIMITS.items()
        if name not in given and f"PG{name.upper()}" not in os.environ
    }
    # Behind a pooler, a prepared statement would stay in a session that others get.
    address = make_conninfo(options.database or "", **limits)
    return psycopg.connect(address, autocommit=True, client_encoding="UTF8", prepare_threshold=None)


def nodes(options: argparse.Namespace, chain_id: str) -> Client:
    files = options.tls_cert, options.tls_key or options.tls_cert, options.tls_ca
    return Client(
        (options.node or "http://127.0.0.1:7700").split(","),
        chain_id,
        tls=Tls(*files) if any(files) else None,
        trust_either=options.trust_either,
    )


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    options = parse_arguments()
    # A page is a few hundred thousand objects with no cycles, and looking for those takes as long as parsing it.
    gc.set_threshold(50 * PAGE_CALLS)
    try:
        options.command(options)
    except psycopg.errors.UndefinedTable:
        sys.exit("error: this database has no mirror; run `stepwise-mirror init` first")
    except (database.Unfit, Pruned, Refused, Unavailable, psycopg.Error, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()

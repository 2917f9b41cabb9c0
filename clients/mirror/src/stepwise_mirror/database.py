"""The mirror's tables. Each function is one database transaction, and none knows the ledger's rules."""

from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from importlib import resources
from typing import NamedTuple

from psycopg import Connection
from stepwise_client import Balances, FeedCall, FeedPage

# The feed's `before` is that of one record, and a balance is the sum of all, so it can only be shown to be too low.
SHORT = """
    SELECT account FROM unnest(%s::text[], %s::text[], %s::text[], %s::numeric[]) AS held(account, asset, bucket, shown)
    LEFT JOIN stepwise.balances USING (account, asset, bucket) WHERE coalesce(amount, 0) < shown LIMIT 1
"""
ADD_CHANGES = """
    MERGE INTO stepwise.balances AS old
    USING unnest(%s::text[], %s::text[], %s::text[], %s::numeric[]) AS new(account, asset, bucket, change)
    ON (old.account, old.asset, old.bucket) = (new.account, new.asset, new.bucket)
    WHEN MATCHED THEN UPDATE SET amount = amount + change
    WHEN NOT MATCHED THEN INSERT VALUES (new.account, new.asset, new.bucket, change)
"""
TAKE_BACK = """
    WITH calls AS (DELETE FROM stepwise.calls WHERE height > %(kept)s RETURNING *),
    postings AS (DELETE FROM stepwise.postings WHERE height > %(kept)s RETURNING *),
    kept_calls AS (INSERT INTO stepwise.reverted_calls SELECT *, now() FROM calls),
    kept_postings AS (INSERT INTO stepwise.reverted_postings SELECT *, now() FROM postings),
    moved AS (SELECT account, asset, bucket, sum(after - before) AS change FROM postings GROUP BY 1, 2, 3)
    UPDATE stepwise.balances AS old SET amount = amount - change FROM moved
    WHERE (old.account, old.asset, old.bucket) = (moved.account, moved.asset, moved.bucket)
"""
# The planner would rather read millions of balances for each page than look up some thousands.
BY_INDEX = "SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL jit = off"
# The server must end the session of a copy that is paused or cut off, since its lock holds up every other copy.
TIME_LIMITS = """
    SET LOCAL idle_in_transaction_session_timeout = '30s'; SET LOCAL lock_timeout = '10s';
    SET LOCAL tcp_user_timeout = '30s'; SET LOCAL tcp_keepalives_idle = 10;
    SET LOCAL tcp_keepalives_interval = 5; SET LOCAL tcp_keepalives_count = 4
"""
# No time limit ends a session that waits for the rest of a COPY.
END_PAUSED_COPIES = """
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE datname = current_database() AND usename = session_user AND starts_with(query, 'COPY stepwise.')
    AND state = 'active' AND wait_event = 'ClientRead' AND query_start < now() - interval '30s'
    AND pid IN (SELECT pid FROM pg_locks WHERE relation = to_regclass('stepwise.progress'))
"""
# In the first cursor, before the root that the chain's genesis must have.
ROOT_FOLLOWS = "@"
ADVANCE = "UPDATE stepwise.progress SET complete_height = %s, next = %s WHERE next = %s"


class Unfit(Exception):
    """The input would make the mirror wrong. Nothing was changed."""


class Genesis(NamedTuple):
    """Follows balances from a genesis folder, which is older than its chain and so does not know the hash of block 0."""

    ledger_root: str


class Progress(NamedTuple):
    """What the mirror follows, and how far it has come."""

    chain_id: str
    owner: str | None
    opening_height: int
    complete_height: int
    next: str


def storable(text: str) -> str:
    """PostgreSQL's text cannot hold U+0000, so U+2400 escapes it. Different texts stay different."""
    return text.replace("␀", "␀␀").replace("\0", "␀0")


@contextmanager
def _limited(database: Connection) -> Iterator[None]:
    """A transaction with its own time limits. A pooler gives the session to others afterwards, so nothing stays in it."""
    with database.transaction():
        database.execute(TIME_LIMITS)
        yield


def create(
    database: Connection, chain_id: str, owner: str | None, opening: Iterable[Balances | Genesis]
) -> int:
    """Makes the tables, with the balances after one block. Gives that block's height."""
    if database.info.parameter_status("server_encoding") != "UTF8":
        raise Unfit("the database's encoding must be UTF8, since an id may be any text")
    blocks, root = set(), ""
    with database.transaction():
        database.execute(resources.files("stepwise_mirror").joinpath("schema.sql").read_bytes())
        with database.cursor().copy("COPY stepwise.balances FROM STDIN") as rows:
            for account in opening:
                if isinstance(account, Genesis):
                    root = ROOT_FOLLOWS + account.ledger_root
                    continue
                blocks.add((account.height, account.block_hash))
                for (asset, bucket), amount in account.amounts.items():
                    rows.write_row((storable(account.account), asset, bucket, amount))
        if len(blocks) != 1:
            raise Unfit(f"the opening balances must all be of one block, and these are of {len(blocks)}")
        database.execute("ALTER TABLE stepwise.balances ADD PRIMARY KEY (account, asset, bucket)")
        [(height, block_hash)] = blocks
        start = Progress(
            chain_id, owner, height, height, f"{height + 1}-{block_hash}" if height else f"1{root}"
        )
        database.execute("INSERT INTO stepwise.progress VALUES (%s, %s, %s, %s, %s)", start)
    return height


def progress(database: Connection) -> Progress:
    """Reads the cursor, and locks it for the rest of any transaction."""
    with _limited(database):
        [row] = database.execute("SELECT * FROM stepwise.progress FOR UPDATE")
    return Progress(*row)


def is_new(database: Connection) -> bool:
    """Says whether it has stored nothing from the feed."""
    query = "SELECT complete_height = opening_height AND NOT EXISTS (SELECT FROM stepwise.calls) FROM stepwise.progress"
    with _limited(database):
        return database.execute(query).fetchone() == (True,)


def apply(database: Connection, start: str, page: FeedPage) -> None:
    """Adds the page that began at `start`. It does nothing if another process has moved the cursor from there."""
    with _limited(database):
        if database.execute(ADVANCE, (page.complete_height, page.next, start)).rowcount:
            database.execute(BY_INDEX)
            _add_calls(database, page.calls)
            _add_postings(database, page.calls)


def rewind(database: Connection, kept: int, cursor: str) -> None:
    """Takes back every block after `kept`, which `cursor` follows."""
    with database.transaction():
        now = progress(database)
        if not now.opening_height <= kept <= now.complete_height:
            raise Unfit(
                f"the mirror can go back to a block from {now.opening_height} to {now.complete_height}."
                " To go further back, start a new one"
            )
        database.execute(TAKE_BACK, {"kept": kept})
        database.execute(ADVANCE, (kept, cursor, now.next))


def _add_calls(database: Connection, calls: list[FeedCall]) -> None:
    with database.cursor().copy("COPY stepwise.calls FROM STDIN") as rows:
        for it in calls:
            if it.postings is None:
                raise Unfit(
                    f"block {it.height} is older than protocol 4 and has no postings; start from a later one"
                )
            outcome = it.succeeded, it.error and storable(it.error), list(map(storable, it.references))
            rows.write_row(
                (it.height, it.index, it.time_ms, it.id, it.origin, it.signer, storable(it.text), *outcome)
            )


def _add_postings(database: Connection, calls: list[FeedCall]) -> None:
    changes, held = Counter[tuple[str, str, str]](), Counter[tuple[str, str, str]]()
    with database.cursor().copy("COPY stepwise.postings FROM STDIN") as rows:
        for call in calls:
            for position, it in enumerate(call.postings or []):
                name = storable(it.account), it.asset, it.bucket
                rows.write_row((call.height, call.index, position, *name, it.entry, it.before, it.after))
                if (shown := it.before - changes[name]) > held[name]:
                    held[name] = shown
                changes[name] += it.after - it.before
    if held and (short := database.execute(SHORT, _columns(held)).fetchone()):
        raise Unfit(
            f"the balances lack the money of account {short[0]!r}. Either the opening left it out, or it has had"
            " another owner for a while, as after a wrong conversion. Start a new mirror from later balances"
        )
    if changes:
        database.execute(ADD_CHANGES, _columns(changes))


def _columns(amounts: Counter[tuple[str, str, str]]) -> list[list[str]]:
    return [*map(list, zip(*amounts)), list(map(str, amounts.values()))]

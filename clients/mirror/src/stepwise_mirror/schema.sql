CREATE SCHEMA stepwise;

-- One row. It changes in the same transaction as the other tables. Logical replication needs its key.
CREATE TABLE stepwise.progress (
    chain_id text PRIMARY KEY,
    owner text,
    opening_height bigint NOT NULL,
    complete_height bigint NOT NULL,
    next text NOT NULL
);

-- Its primary key, which is the first three columns, is added once it has the opening balances.
CREATE TABLE stepwise.balances (
    account text COLLATE "C",
    asset text,
    bucket text,
    amount numeric(39) NOT NULL CHECK (amount >= 0)
);

CREATE TABLE stepwise.calls (
    height bigint,
    index bigint,
    time_ms numeric(20) NOT NULL,
    id text NOT NULL,
    origin text NOT NULL,
    signer text,
    call text NOT NULL,
    succeeded boolean NOT NULL,
    error text,
    payment_references text[] NOT NULL,
    PRIMARY KEY (height, index)
);

CREATE TABLE stepwise.postings (
    height bigint,
    index bigint,
    position integer,
    account text COLLATE "C" NOT NULL,
    asset text NOT NULL,
    bucket text NOT NULL,
    entry text,
    before numeric(39) NOT NULL,
    after numeric(39) NOT NULL,
    PRIMARY KEY (height, index, position)
);

CREATE INDEX ON stepwise.postings (account, height);

-- What `rewind` has taken back.
CREATE TABLE stepwise.reverted_calls (LIKE stepwise.calls, reverted_at timestamptz NOT NULL);
CREATE TABLE stepwise.reverted_postings (LIKE stepwise.postings, reverted_at timestamptz NOT NULL);

"""Copies a Stepwise ledger's calls, postings and balances to PostgreSQL, exactly once."""

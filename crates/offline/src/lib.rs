//! Genesis, export, one-shot migration, rehearsal and verification.

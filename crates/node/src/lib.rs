//! A validator or follower.

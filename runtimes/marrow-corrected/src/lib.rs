//! Conversions that keep the money and are wrong, and their corrections. A build has one feature, and is
//! named `marrow-FEATURE`.
//!
//! | Feature | Differs from its version of Marrow in that |
//! |---|---|
//! | `v2-wrong` | an account with an odd balance gets its owner's key reversed, as it declares, and a hold with an odd amount loses its memo |
//! | `v2-correction` | it takes the call `correct` |
//! | `v2-half` | it takes that call, and cures the owners but not the memos |
//! | `v2-no-merge` | it takes that call, but fails on an account that has changed since H |
//! | `v2-idle` | it takes that call, and writes nothing |
//! | `v2-careless` | it takes that call, leaves the owner of an account that has changed, and zeroes that of the account `quiet` |
//! | `v3-wrong` | its fold counts a hold with an odd amount twice, and gives every account an empty hold |
//! | `v3-correction` | it takes the call `correct` |
//! | `v3-half` | it takes that call, and cures the empty hold but not the counts |

#![no_std]

extern crate alloc;

pub mod call;
pub mod v2;
pub mod v3;

#[cfg(any(
    feature = "v2-wrong",
    feature = "v2-correction",
    feature = "v2-half",
    feature = "v2-no-merge",
    feature = "v2-idle",
    feature = "v2-careless"
))]
stepwise_sdk::export_runtime!(v2::Rules, converts);
#[cfg(any(feature = "v3-wrong", feature = "v3-correction", feature = "v3-half"))]
stepwise_sdk::export_runtime!(v3::Rules, folds);

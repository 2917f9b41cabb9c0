//! How the validators' machines compare with the chain's capacity.

use crate::PublicKey;
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// What validators say that they carry, by their recent blocks. A figure is a capacity, in transfers a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Machines {
    /// The validators that have told this node a figure. One has none until its blocks were a tenth full.
    pub measured: usize,
    /// The lowest of them, and so the highest capacity that the network could have.
    pub could_carry: u64,
    /// How much more that is than the capacity.
    pub spare_capacity: u64,
    /// Those that are below the minimum machine for the capacity, the slowest first, up to 100.
    pub below_minimum: Vec<SlowMachine>,
}

/// A validator whose full blocks would take over half the budget.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlowMachine {
    /// The validator.
    pub identity: PublicKey,
    /// Its name.
    pub name: String,
    /// The capacity that it carries.
    pub carries: u64,
}

impl fmt::Display for Machines {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { measured, could_carry, spare_capacity, below_minimum } = self;
        if below_minimum.is_empty() {
            return write!(
                formatter,
                "the {measured} measured could carry {could_carry} transfers a second, which is {spare_capacity} more"
            );
        }
        let slow =
            Vec::from_iter(below_minimum.iter().map(|it| format!("{} carries {}", it.name, it.carries)));
        write!(formatter, "below the minimum: {}", slow.join(", "))
    }
}

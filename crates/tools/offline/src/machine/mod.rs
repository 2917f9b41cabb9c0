//! Times a machine on real blocks: for operators, who must know what it carries, and for fitting the weight table.

mod bench;
mod calibrate;
mod kinds;

pub use bench::{Bench, Cost};
pub use calibrate::{CalibrateOptions, Calibration, Speed, calibrate, rough_capacity};
pub use kinds::Kind;

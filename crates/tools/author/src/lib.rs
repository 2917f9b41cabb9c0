//! Makes, builds and checks an author's runtime. `docs/upgrade/authoring.md` is the guide.

mod build;
mod errors;
mod explain;
mod next;
mod project;
mod report;

pub use build::Build;
pub use explain::{Chain, check};
pub use next::Next;
pub use project::{Conversion, Project, Running};
pub use report::{Refused, Report};

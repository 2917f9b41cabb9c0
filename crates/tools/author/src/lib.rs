//! Makes, builds and checks an author's runtime. `docs/authoring.md` is the guide.

mod build;
mod explain;
mod project;

pub use build::Build;
pub use explain::{Chain, check};
pub use project::{Conversion, Project, Running};

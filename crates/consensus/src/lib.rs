//! Agreement on blocks, and the links between validators.

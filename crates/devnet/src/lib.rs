//! Local networks, checked load and the demo.

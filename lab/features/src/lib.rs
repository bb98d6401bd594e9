//! Every crate's tests depend on this empty crate, so that all of them use one build of each dependency.
//!
//! Cargo builds a dependency with the features that the chosen packages ask for. So `cargo test -p tidewater-nbd` would
//! build Tokio again, and all that uses it, because another crate asks for `test-util`. This crate asks for all such
//! features. It is only ever a dev-dependency, so a release gets none of them.

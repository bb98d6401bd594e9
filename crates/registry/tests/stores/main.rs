//! `contract` runs against both stores; the other modules hold what only one can show.

mod contract;
mod embedded;
mod etcd;
mod guard;
mod runs;
mod support;

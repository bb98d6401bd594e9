//! The owner's end of a stream.
//!
//! The sender has two halves. The [`planner`] decides which frames go on the stream and what the
//! peer's replies mean. The [`driver`] runs a planner on a connection: it owns the socket, the
//! timers and the threads. The rest of the agent talks to both through the [`handle`], which
//! outlives any one connection.
//!
//! [`cutover`] gathers what the last message of a handoff carries. [`move_queue`] keeps a move from
//! opening its first stream while other moves fill the link.
//!
//! [`reader`] and [`verification`] hold the reads of the image, which run on other threads so that
//! a slow device does not delay the guest's mirrored writes. Those threads also run the
//! [`compressor`].

mod audit;
pub(crate) mod compressor;
pub(crate) mod cutover;
pub(crate) mod cutter;
pub(crate) mod driver;
pub(crate) mod error;
pub(crate) mod handle;
pub(crate) mod move_queue;
pub(crate) mod planner;
pub(crate) mod reader;
pub(crate) mod side_copy;
pub(crate) mod suspicion;
pub(crate) mod verification;

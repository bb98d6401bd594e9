//! The server and the client, against each other, against real tools, and against malice.

mod client;
mod hostile;
mod raw;
mod real_clients;
mod rig;
mod transmission;

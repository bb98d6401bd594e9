//! Tests of the server and the client, against each other, real tools and hostile peers.

mod client;
mod hostile;
mod raw;
mod real_clients;
mod rig;
mod threads;
mod transmission;

//! The scheduler on made-up fleets, with a stand-in for the cluster that checks each of its orders.

mod balance;
mod rollouts;
mod world;

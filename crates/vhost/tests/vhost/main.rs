//! The server, against rust-vmm's frontend and a driver that can break every rule.

mod disk;
mod driver;
mod faults;
mod given_memory;
mod hostile;
mod libblkio;
mod neighbours;
mod requests;
mod restarts;
mod threads;

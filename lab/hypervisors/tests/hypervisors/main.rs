//! What an operator does with VMs under libvirt, on three hosts that run the real package.

mod adoption;
mod automatic_failover;
mod checks;
mod encryption;
mod evacuations;
mod handovers;
mod mobility;
mod restarts;
mod reverts;
mod rollouts;
mod second_boots;
mod upgrades;

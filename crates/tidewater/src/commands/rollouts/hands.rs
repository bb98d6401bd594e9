//! The operator's commands that work for a rollout while `rollout start` or `rollout work` waits for it.

use clap::Args;

use super::shell_command;

#[derive(Debug, Default, Args)]
#[group(id = "hands", multiple = true)]
pub(crate) struct Hands {
    /// Run this for each host that is ready. Exit 0 means that the host was patched
    ///
    /// It is run by `sh -c`, for several hosts at a time, with TIDEWATER_HOST and TIDEWATER_ROLLOUT set. It is never
    /// interrupted, even if this command is. Implies --wait.
    #[arg(long, value_name = "CMD", value_parser = shell_command)]
    pub(super) exec: Option<String>,
    /// Run this for each host that is back, and again until the rollout ends. Any exit but 0 fails the host
    ///
    /// It is run as --exec is, at first every second and later every minute. A host must pass it to be done, and to end
    /// its soak. Implies --wait.
    #[arg(long, value_name = "CMD", value_parser = shell_command)]
    pub(super) check: Option<String>,
    /// Run this to migrate each VM whose disks are ready, as `evacuate --exec` does. Implies --wait
    ///
    /// It has TIDEWATER_VM, TIDEWATER_DISKS, TIDEWATER_FROM and TIDEWATER_TO set. A failure leaves the VM where it is, and counts
    /// towards --max-failures. Give it to only one worker at a time.
    #[arg(long, value_name = "CMD", value_parser = shell_command)]
    pub(super) migrate: Option<String>,
}

impl Hands {
    pub(super) fn is_empty(&self) -> bool {
        self.exec.is_none() && self.check.is_none() && self.migrate.is_none()
    }
}

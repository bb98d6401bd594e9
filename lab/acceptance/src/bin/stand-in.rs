//! Stands in for a hypervisor's process. `stand-in PATH TARGET` passes each connection to PATH on to TARGET, whose
//! server therefore sees this process and not the test's.

use std::path::PathBuf;

use anyhow::{Result, anyhow, bail};

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let [path, target] = &arguments[..] else {
        bail!("usage: stand-in PATH TARGET");
    };
    let relaying = tidewater_rig::relay_socket(path, target)?;
    relaying
        .join()
        .map_err(|_| anyhow!("the relay has panicked"))
}

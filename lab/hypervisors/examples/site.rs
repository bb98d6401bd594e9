//! Starts the three hosts for work by hand, and keeps them until the program is interrupted.

use anyhow::Result;
use tidewater_hypervisors::{HOSTS, Site};

fn main() -> Result<()> {
    Site::run(|site| {
        site.start_vm("web", "ash", &["web"])?;
        for host in HOSTS {
            println!("A shell on {host}: {:?}", site.host(host).command("bash")?);
        }
        println!("The operator: {:?}", site.cli().command(&["host", "list"]));
        println!("Logs: {:?}", site.containers().sandbox().log_path("*"));
        loop {
            std::thread::park();
        }
    })
}

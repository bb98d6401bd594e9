//! `vm adopt`, which takes over a running libvirt domain's disks.

use anyhow::bail;
use clap::Args;
use tidewater_api::{AdoptVm, AdoptionState, Client};
use tidewater_ownership::HostName;

use super::values::Waiting;
use crate::output::Output;
use crate::wait::{Cancellation, until_ended};

#[derive(Debug, Args)]
pub(crate) struct Adopt {
    /// The domain's name, which becomes the VM's
    domain: String,
    /// The host that runs the domain
    #[arg(long, required_unless_present = "cancel")]
    host: Option<HostName>,
    // Off by default. It asks for the opposite of the command, which is why it is off, and there is no gain to
    // measure. Use it to give an adoption up. See journal/bugs/libvirt-10-switch-after-cancellation.md.
    /// Stop the adoption, and wait until its host has confirmed that. The disks that it has not yet switched over stay on their originals
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    #[command(flatten)]
    waiting: Waiting,
}

impl Adopt {
    pub(super) async fn run(self, client: &Client, output: &Output) -> anyhow::Result<()> {
        let domain = &self.domain;
        let Some(host) = self.host.filter(|_| !self.cancel) else {
            let mut cancellation = Cancellation(client.cancel_adoption(domain).await?);
            let silence_timeout = self.waiting.patience.silence_timeout;
            until_ended(client, &mut cancellation, silence_timeout, |_| {}).await?;
            let Cancellation(vm) = cancellation;
            return match vm.adoption.as_ref().map(|it| it.state) {
                Some(AdoptionState::Failed) => output.show(&vm),
                Some(_) => bail!(
                    "the adoption of {domain} has completed before it could be cancelled. The guest \
                     uses the new disks"
                ),
                None => bail!("{domain} has gone or has booted, and may have used the new disks"),
            };
        };
        let mut vm = client.adopt_vm(domain, &AdoptVm { host }).await?;
        if self.waiting.wait && vm.adoption.is_some() {
            until_ended(
                client,
                &mut vm,
                self.waiting.patience.silence_timeout,
                |_| {},
            )
            .await?;
            match &vm.adoption {
                Some(adoption) if adoption.state == AdoptionState::Completed => {}
                Some(adoption) => bail!(
                    "the adoption of {domain} has failed: {}. Running this command again continues it",
                    adoption.note.as_deref().unwrap_or_default()
                ),
                None => bail!("the domain {domain} has gone"),
            }
        }
        output.show(&vm)
    }
}

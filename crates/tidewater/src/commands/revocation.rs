//! `tls revoke`: works out which certificates the operator means, and has the cluster revoke them.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::{ArgGroup, Args};
use jiff::Timestamp;
use tidewater_api::Revoke;
use tidewater_transport::{Identity, Role, Serial, authority};

use crate::access::Access;
use crate::output::Output;

/// The three ways to name what is revoked: a role and a name, a file, or a serial number.
#[derive(Debug, Args)]
#[command(group = ArgGroup::new("which").required(true).args(["name", "certificate", "serial"]))]
pub(crate) struct RevokeArguments {
    /// With --name: controller, host, libvirt, operator, viewer, guest, cinder, nova or bridge
    #[arg(long, requires = "name", conflicts_with_all = ["certificate", "serial"])]
    role: Option<Role>,
    /// Revoke every certificate that was issued to this name until now. The cluster knows the names
    /// of its hosts and disks. For any other name, give --authority too
    #[arg(long, requires = "role")]
    name: Option<String>,
    /// Revoke only the certificate in this file, or in this --tls directory
    #[arg(long, value_name = "FILE|DIR")]
    certificate: Option<PathBuf>,
    /// Revoke only the certificate that has this serial number in `tls list`
    #[arg(long, value_name = "HEX", requires = "authority")]
    serial: Option<Serial>,
    /// The authority's directory, which lists what it has issued. Its key is not read
    #[arg(long, value_name = "CA_DIR", conflicts_with = "certificate")]
    authority: Option<PathBuf>,
    // Off by default. There is no gain to measure. It is off so that a mistyped name is not reported as revoked.
    // Turn it on for a certificate that other software issued. See journal/revocation.md.
    /// Revoke a name that neither the cluster nor the authority has a record of
    #[arg(long, conflicts_with_all = ["certificate", "serial"])]
    force: bool,
}

impl RevokeArguments {
    pub(super) async fn run(self, access: &Access, output: &Output) -> anyhow::Result<()> {
        let client = access.client()?;
        let request = self.into_request(access)?;
        let revocation = client.revoke(&request).await?;
        let Revoke { role, name, .. } = &request;
        let text = match request.serials.first() {
            Some(serial) if !request.every_certificate => {
                format!("Revoked certificate {serial} of {role} {name}.")
            }
            _ => format!(
                "Revoked every certificate issued to {role} {name} until now. A newly issued one \
                 will work."
            ),
        };
        output.answer(&revocation, text)
    }

    fn into_request(self, access: &Access) -> anyhow::Result<Revoke> {
        if let Some(path) = &self.certificate {
            return Ok(only(access.security()?.identify_file(path)?));
        }
        let issued = self
            .authority
            .as_deref()
            .map(authority::issued)
            .transpose()?;
        let mut issued = issued.into_iter().flatten();
        if let Some(serial) = &self.serial {
            let found = issued.find(|certificate| certificate.identity.serial == *serial);
            let found = found.with_context(|| {
                format!("the authority lists no certificate {serial}, so nothing was revoked")
            })?;
            return Ok(only(found.identity));
        }
        let (Some(role), Some(name)) = (self.role, self.name) else {
            bail!("give --role and --name, --certificate, or --serial");
        };
        let listed: Vec<_> = issued
            .filter(|certificate| certificate.identity.is(role, &name))
            .collect();
        // The serial numbers cover a certificate whose issuer's clock ran ahead of the controller's.
        let now = Timestamp::now();
        let unexpired = listed
            .iter()
            .filter(|certificate| certificate.expires_at > now);
        Ok(Revoke {
            serials: unexpired
                .map(|certificate| certificate.identity.serial.clone())
                .collect(),
            every_certificate: true,
            allow_unknown_name: self.force || !listed.is_empty(),
            role,
            name,
        })
    }
}

/// Builds a request to revoke one certificate, and no other that has the same name.
fn only(certificate: Identity) -> Revoke {
    Revoke {
        role: certificate.role,
        name: certificate.name,
        serials: [certificate.serial].into(),
        every_certificate: false,
        allow_unknown_name: false,
    }
}

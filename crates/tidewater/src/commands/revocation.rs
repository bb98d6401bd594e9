//! `tls revoke`: works out which certificates the operator means, and has the cluster revoke them.

use std::path::{Path, PathBuf};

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
    /// With --name: controller, host, libvirt, operator, maintainer, viewer, backup, guest, cinder, nova or bridge
    #[arg(long, requires = "name", conflicts_with_all = ["certificate", "serial"])]
    role: Option<Role>,
    /// Revoke every certificate that was issued to this name until now. The cluster knows the names
    /// of its hosts and disks. For any other name, give --authority too, or the name stays barred
    #[arg(long, requires = "role")]
    name: Option<String>,
    /// Revoke only the certificate in this file, or in this --tls directory
    #[arg(long, value_name = "FILE|DIR")]
    certificate: Option<PathBuf>,
    /// Revoke only the certificate that has this serial number in `tls list`
    #[arg(long, value_name = "HEX", requires = "authority")]
    serial: Option<Serial>,
    /// The authority's directory, which lists what it has issued. It is told of the revocation, so that
    /// what it issues later works. Its key is not read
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
        let directory = self.authority.clone();
        let request = self.into_request(access)?;
        let revocation = client.revoke(&request).await?;
        let Revoke { role, name, .. } = &request;
        let mut text = match request.serials.first() {
            Some(serial) if !request.every_certificate => {
                format!("Revoked certificate {serial} of {role} {name}.")
            }
            _ => format!(
                "Revoked every certificate issued to {role} {name} until now. {}",
                prepare_replacement(&request, revocation.series, directory.as_deref())
            ),
        };
        if *role == Role::Controller {
            text +=
                " If a member of etcd showed such a certificate, it has been removed from etcd.";
        }
        if *role == Role::Controller && request.every_certificate && directory.is_none() {
            text += " etcd still admits one from another authority or an earlier release, until you give its \
                     --certificate or --authority.";
        }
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

/// Tells the authority in `directory` which `series` the cluster now accepts, if the name is barred. Returns how the
/// name gets a certificate that works.
fn prepare_replacement(request: &Revoke, series: Option<u32>, directory: Option<&Path>) -> String {
    let Some(series) = series else {
        return "A newly issued one will work.".to_owned();
    };
    let why = match directory {
        Some(directory) => {
            match authority::begin_series(directory, request.role, &request.name, series) {
                Ok(()) => {
                    return format!(
                        "One that {} issues from now on will work.",
                        directory.display()
                    );
                }
                Err(error) => format!(", because the authority could not be told ({error})"),
            }
        }
        None => String::new(),
    };
    format!(
        "That name stays barred{why}. Use another, run this again with --authority, or give a new certificate to \
         `tidewater tls admit`."
    )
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

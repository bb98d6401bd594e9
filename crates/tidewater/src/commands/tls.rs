//! The `tls` commands, which manage the cluster's certificate authority and its certificates.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Subcommand;
use serde_json::json;
use tidewater_api::Admit;
use tidewater_api::units::parse_duration;
use tidewater_ownership::DiskId;
use tidewater_transport::{Role, authority};

use super::revocation::RevokeArguments;
use crate::access::Access;
use crate::exit::BadUsage;
use crate::output::Output;
use crate::present::ListedCertificate;

#[derive(Debug, Subcommand)]
pub(crate) enum TlsCommand {
    /// Create the cluster's certificate authority. Keep its directory off the hosts
    Init {
        /// The certificate authority's directory
        #[arg(value_name = "CA_DIR")]
        authority: PathBuf,
    },
    /// Issue a certificate into a directory for --tls. Issuing into it again renews it, with no
    /// restart
    Issue {
        /// The certificate authority's directory
        #[arg(value_name = "CA_DIR")]
        authority: PathBuf,
        /// controller, host, libvirt, operator, maintainer, viewer, backup, guest, cinder, nova or bridge
        #[arg(long)]
        role: Role,
        /// The holder's name. For a host this is its agent's --name, and for a guest it is the
        /// disk's name
        #[arg(long)]
        name: String,
        /// Where QEMU, browsers and the like reach this host or controller. May be repeated
        #[arg(long = "address", value_name = "IP_OR_DNS")]
        addresses: Vec<String>,
        /// For a guest, its disk's id. The certificate then opens only that disk, whatever any clock says
        #[arg(long, value_name = "ID", conflicts_with = "addresses")]
        disk_id: Option<DiskId>,
        /// How long the certificate is valid, such as 90d [default: a year]
        #[arg(long, value_name = "TIME", value_parser = parse_duration)]
        valid_for: Option<Duration>,
        /// The directory to write. QEMU and libnbd can use a guest's directory as it is
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// List the certificates that an authority has issued
    List {
        /// The certificate authority's directory
        #[arg(value_name = "CA_DIR")]
        authority: PathBuf,
    },
    /// Have the cluster refuse certificates of any role, and close the connections that use them
    Revoke(RevokeArguments),
    /// Have the cluster accept a new certificate of a name that a revocation has barred
    Admit {
        /// The new certificate, or the --tls directory that has it
        #[arg(value_name = "FILE|DIR")]
        certificate: PathBuf,
    },
    /// List what the cluster has revoked
    Revoked,
    /// Write what the cluster has revoked as a certificate revocation list, for an etcd that does
    /// not run under etcd-guard
    Crl {
        /// The certificate authority's directory
        #[arg(value_name = "CA_DIR")]
        authority: PathBuf,
        /// The file to write, for etcd's --client-crl-file and --peer-crl-file
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

impl TlsCommand {
    pub(crate) async fn run(self, access: &Access, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Init { authority } => {
                authority::init(&authority)?;
                let next = format!("tidewater tls issue {} --help", authority.display());
                let text = format!("Made the authority. Next: `{next}`.");
                output.answer(&json!({ "directory": authority }), text)
            }
            Self::Issue {
                authority,
                role,
                name,
                addresses,
                disk_id,
                valid_for,
                out,
            } => {
                let validity = valid_for.unwrap_or(authority::DEFAULT_VALIDITY);
                match disk_id.map(|it| it.to_string()) {
                    None => authority::issue(&authority, role, &name, &addresses, validity, &out)?,
                    Some(id) if role == Role::Guest => {
                        authority::issue_for_disk(&authority, &name, &id, validity, &out)?
                    }
                    Some(_) => {
                        return Err(BadUsage("--disk-id is only for --role guest".into()).into());
                    }
                }
                let text = format!("Issued to {role} {name}, in {}.", out.display());
                output.answer(
                    &json!({ "role": role, "name": name, "directory": out }),
                    text,
                )
            }
            Self::List { authority } => {
                let issued = authority::issued(&authority)?.into_iter();
                output.show(&issued.map(ListedCertificate::from).collect::<Vec<_>>())
            }
            Self::Revoke(arguments) => arguments.run(access, output).await,
            Self::Admit { certificate } => {
                let new = access.security()?.identify_file(&certificate)?;
                let text = format!("Admitted certificate {} of {new}.", new.serial);
                let request = Admit {
                    role: new.role,
                    name: new.name,
                    serial: new.serial,
                    issued_at: new.issued_at,
                };
                output.answer(&access.client()?.admit(&request).await?, text)
            }
            Self::Revoked => output.show(&access.client()?.revocations().await?),
            Self::Crl { authority, out } => {
                let revoked = access.client()?.revocations().await?;
                let revoked: Vec<_> = revoked.iter().map(Into::into).collect();
                std::fs::write(
                    &out,
                    authority::revocation_list::signed(&authority, &revoked)?,
                )
                .with_context(|| format!("cannot write {}", out.display()))?;
                output.answer(&json!({ "path": out }), format!("Wrote {}.", out.display()))
            }
        }
    }
}

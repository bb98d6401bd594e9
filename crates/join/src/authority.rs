//! The authority's record of tokens, and its rules for redeeming them.
//!
//! These files lie beside those of `tidewater tls init`:
//!
//! - `cluster.json` has the service's address and the controllers.
//! - `tokens/HOST.json` describes the host's latest token, so a new token voids the one before it.
//! - `tokens/HOST.used` has what the latest redemption asked for and was given.
//!
//! The operator's commands write only the first two, and the service writes only the third.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_ownership::HostName;
use tidewater_transport::authority::{self, PUBLIC_MODE, requests, write_atomically};
use tidewater_transport::{AUTHORITY_FILE, Role};

use crate::protocol::{Controllers, Grant, Request};
use crate::token::Token;

const CLUSTER_FILE: &str = "cluster.json";
const TOKENS_DIRECTORY: &str = "tokens";

/// Why a token was not redeemed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error(
        "the token is unknown, or was revoked or replaced. Make another with `tidewater token create`"
    )]
    Unknown,
    #[error("the token expired at {0:.0}. Make another with `tidewater token create`")]
    Expired(Timestamp),
    #[error(
        "the token has been used, from {0}. If that was not you, run `tidewater tls revoke` for each \
         of that machine's certificates"
    )]
    Used(IpAddr),
    #[error("{0} already has a certificate. To renew or replace it, make a token with --replace")]
    Exists(HostName),
    #[error(
        "this machine's address must be {expected}, but it connected from {seen}. Choose the address \
         with --address. Behind NAT, use `tidewater tls issue` instead"
    )]
    Address { expected: IpAddr, seen: IpAddr },
}

/// The directory of a cluster's certificate authority.
#[derive(Debug)]
pub struct Authority(PathBuf);

#[derive(Serialize, Deserialize)]
struct Cluster {
    service: SocketAddr,
    controllers: Controllers,
}

/// What the authority keeps of a token. The secret itself is never stored.
#[derive(Serialize, Deserialize)]
struct Invitation {
    secret_hash: String,
    expires_at: Timestamp,
    may_replace: bool,
    /// Whether etcd was founded without this host, which must therefore found none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_latecomer: bool,
}

#[derive(Serialize, Deserialize)]
struct Redemption {
    secret_hash: String,
    signing_requests: BTreeMap<Role, String>,
    grant: Grant,
}

impl Authority {
    /// Refers to the authority in `directory`.
    pub fn at(directory: impl Into<PathBuf>) -> Self {
        Self(directory.into())
    }

    /// Makes the authority's key, unless it has one, and records where its service and the cluster's
    /// controllers are.
    pub fn initialize(&self, service: SocketAddr, controllers: Controllers) -> Result<()> {
        if !self.0.join(AUTHORITY_FILE).exists() {
            authority::init(&self.0)?;
        }
        fs::create_dir_all(self.0.join(TOKENS_DIRECTORY))?;
        write(
            &self.0.join(CLUSTER_FILE),
            &Cluster {
                service,
                controllers,
            },
        )
    }

    /// The authority's certificate, as PEM.
    pub fn certificate(&self) -> Result<String> {
        let path = self.0.join(AUTHORITY_FILE);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Has the token of `host` say that etcd was founded without that host.
    pub fn mark_latecomer(&self, host: &HostName) -> Result<()> {
        let file = self.token_file(host, "json");
        let invitation = Invitation {
            is_latecomer: true,
            ..read(&file)?.ok_or(Refusal::Unknown)?
        };
        write(&file, &invitation)
    }

    /// The machines that run the cluster's controllers.
    pub fn controllers(&self) -> Result<Controllers> {
        Ok(self.cluster()?.controllers)
    }

    /// Makes a token for `host`, and voids its earlier ones. Unless `may_replace` is set, the host must
    /// never have had a certificate.
    pub fn create_token(
        &self,
        host: &HostName,
        lifetime: Duration,
        may_replace: bool,
    ) -> Result<Token> {
        let service = self.cluster()?.service;
        ensure!(
            may_replace || !self.has_certified(host)?,
            Refusal::Exists(host.clone())
        );
        let secret = format!("{:032x}", u128::from_le_bytes(requests::random_bytes()));
        let invitation = Invitation {
            secret_hash: hash(&secret),
            expires_at: Timestamp::now().checked_add(lifetime)?,
            may_replace,
            is_latecomer: false,
        };
        write(&self.token_file(host, "json"), &invitation)?;
        Ok(Token {
            host: host.clone(),
            service,
            authority_hash: blake3::hash(self.certificate()?.as_bytes()),
            secret,
        })
    }

    /// Voids the token of `host`. Certificates that it has already been exchanged for stay valid.
    pub fn revoke_token(&self, host: &HostName) -> Result<()> {
        fs::remove_file(self.token_file(host, "json"))
            .with_context(|| format!("cannot revoke a token for {host}"))?;
        Ok(fs::File::open(self.0.join(TOKENS_DIRECTORY))?.sync_all()?)
    }

    /// Exchanges a token for certificates. `source` is the address that the request came from.
    ///
    /// The redemption is durable before it is answered. A machine whose answer was lost may ask again
    /// with the same keys, and gets the same certificates. New ones would escape a revocation. They count as
    /// issued only once the redemption is stored, so a failure before that leaves no trace.
    pub(crate) fn redeem(&mut self, request: Request, source: IpAddr) -> Result<Grant> {
        let host = &request.host;
        // Hashes are compared, so the time that the comparison takes reveals nothing of the secret.
        let secret_hash = hash(&request.secret);
        let invitation = read::<Invitation>(&self.token_file(host, "json"))?
            .filter(|invitation| invitation.secret_hash == secret_hash)
            .ok_or(Refusal::Unknown)?;
        let expires_at = invitation.expires_at;
        ensure!(Timestamp::now() < expires_at, Refusal::Expired(expires_at));
        let used = self.token_file(host, "used");
        if let Some(earlier) = read::<Redemption>(&used)?
            && earlier.secret_hash == secret_hash
        {
            let is_repeat = earlier.signing_requests == request.signing_requests;
            ensure!(is_repeat, Refusal::Used(earlier.grant.address));
            return self.record(earlier.grant);
        }
        // QEMU and browsers know a server by the address in its certificate, so a machine gets only the
        // address that it has shown that it can use.
        let (expected, seen) = (request.address, source);
        ensure!(expected == seen, Refusal::Address { expected, seen });
        let mut grant = self.sign(
            host,
            source,
            &request.signing_requests,
            invitation.may_replace,
        )?;
        grant.is_replacement |= invitation.is_latecomer;
        let redemption = Redemption {
            secret_hash,
            signing_requests: request.signing_requests,
            grant,
        };
        write(&used, &redemption)?;
        self.record(redemption.grant)
    }

    /// Certifies the keys of `host`. The roles depend only on whether it is one of the controllers, and
    /// requests for other roles are ignored.
    pub fn grant(
        &self,
        host: &HostName,
        address: IpAddr,
        signing_requests: &BTreeMap<Role, String>,
        may_replace: bool,
    ) -> Result<Grant> {
        self.record(self.sign(host, address, signing_requests, may_replace)?)
    }

    /// Lists the certificates of `grant` as issued.
    fn record(&self, grant: Grant) -> Result<Grant> {
        for certificate in grant.certificates.values() {
            authority::record(&self.0, certificate)?;
        }
        Ok(grant)
    }

    /// Like [`Authority::grant`], but it stores nothing.
    fn sign(
        &self,
        host: &HostName,
        address: IpAddr,
        signing_requests: &BTreeMap<Role, String>,
        may_replace: bool,
    ) -> Result<Grant> {
        let is_replacement = self.has_certified(host)?;
        ensure!(
            may_replace || !is_replacement,
            Refusal::Exists(host.clone())
        );
        let controllers = self.cluster()?.controllers;
        let mut roles = vec![Role::Host, Role::Libvirt];
        if let Some(&expected) = controllers.get(host) {
            let seen = address;
            ensure!(expected == seen, Refusal::Address { expected, seen });
            roles.push(Role::Controller);
        }
        let certify = |role| {
            let signing_request = (signing_requests.get(&role))
                .with_context(|| format!("the request has no key for the role {role}"))?;
            let addresses = [address.to_string()];
            let certificate =
                requests::certify(&self.0, role, host.as_str(), &addresses, signing_request)?;
            Ok((role, certificate))
        };
        Ok(Grant {
            host: host.clone(),
            address,
            authority: self.certificate()?,
            certificates: roles.into_iter().map(certify).collect::<Result<_>>()?,
            controllers,
            is_replacement,
        })
    }

    fn has_certified(&self, host: &HostName) -> Result<bool> {
        let issued = authority::issued(&self.0)?;
        Ok((issued.iter()).any(|issued| issued.identity.is(Role::Host, host.as_str())))
    }

    fn cluster(&self) -> Result<Cluster> {
        read(&self.0.join(CLUSTER_FILE))?.with_context(|| {
            format!(
                "{} holds no authority. Run this on the machine where `tidewater init` was run",
                self.0.display()
            )
        })
    }

    /// A host's name cannot contain a slash, so the path stays inside the directory.
    fn token_file(&self, host: &HostName, extension: &str) -> PathBuf {
        let directory = self.0.join(TOKENS_DIRECTORY);
        directory.join(format!("{host}.{extension}"))
    }
}

fn hash(secret: &str) -> String {
    blake3::hash(secret.as_bytes()).to_string()
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let value = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        json => json.and_then(|json| Ok(serde_json::from_slice(&json)?)),
    };
    value.with_context(|| format!("cannot read {}", path.display()))
}

/// The files hold no secret. They are readable by all, because root writes what the service reads.
fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    let name = path.file_name().and_then(|name| name.to_str());
    let (directory, name) = path.parent().zip(name).context("the path names no file")?;
    let json = serde_json::to_string_pretty(value)?;
    Ok(write_atomically(directory, name, &json, PUBLIC_MODE)?)
}

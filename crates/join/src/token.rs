//! The text that an operator carries from the authority's machine to a new one.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use tidewater_ownership::HostName;

/// Lets one machine join as one host. It is written `HOST@IP:PORT/AUTHORITY/SECRET`.
#[derive(Clone, PartialEq, Eq)]
pub struct Token {
    /// The only name under which the token's holder can join.
    pub host: HostName,
    /// Where the authority's service listens.
    pub service: SocketAddr,
    pub(crate) authority_hash: blake3::Hash,
    pub(crate) secret: String,
}

impl Token {
    /// Whether `certificate`, the text of a `ca-cert.pem`, is that of the authority which made the token.
    pub fn is_from(&self, certificate: &str) -> bool {
        blake3::hash(certificate.as_bytes()) == self.authority_hash
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (host, service) = (&self.host, self.service);
        write!(
            formatter,
            "{host}@{service}/{}/{}",
            self.authority_hash, self.secret
        )
    }
}

/// Leaves the secret out.
impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.host, self.service)
    }
}

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (host, rest) = text.trim().split_once('@')?;
            let (service, rest) = rest.split_once('/')?;
            let (authority_hash, secret) = rest.split_once('/')?;
            Some(Self {
                host: host.parse().ok()?,
                service: service.parse().ok()?,
                authority_hash: authority_hash.parse().ok()?,
                secret: secret.to_owned(),
            })
        };
        parse().ok_or("that is not a token. Copy all of what `tidewater token create` printed")
    }
}

//! Someone who has a key of the cluster, and follows none of its rules.

use std::io;

use anyhow::{Context, Result};
use tidewater_agent::handshake::{PeerHello, PeerRequest, PeerResponse, Session, send_hello};
use tidewater_api::Client;
use tidewater_api::agent::{CasRequest, RegistryMark};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, Requester};
use tidewater_rig::{Cluster, TIMEOUT};
use tidewater_transport::{ClientCertProof, Connection, Security};
use tokio::net::UnixStream;

pub(super) struct Rogue<'a> {
    cluster: &'a Cluster,
    name: String,
    pub security: Security,
    pub api: Client,
}

/// Runs the asynchronous part of a test, which speaks the cluster's protocols itself.
pub(super) fn speak<T>(part: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()?;
    runtime.block_on(async { tokio::time::timeout(2 * TIMEOUT, part).await? })
}

impl<'a> Rogue<'a> {
    pub(super) fn new(cluster: &'a Cluster, role: &str, name: &str) -> Result<Self> {
        let security = Security::load(cluster.issue(role, name)?)?;
        let controller = cluster.node("controller-0").listen_address().to_string();
        Ok(Self {
            cluster,
            name: name.into(),
            api: Client::new(vec![controller], &security),
            security,
        })
    }

    pub(super) async fn record(&self, disk: &str) -> Result<DiskRecord> {
        Ok(self.api.locate(&disk.parse()?).await?.record)
    }

    pub(super) async fn dial(&self, host: &str) -> io::Result<Connection> {
        self.security
            .connect(&self.cluster.node(host).listen_address().to_string(), host)
            .await
    }

    pub(super) async fn ask(
        &self,
        record: &DiskRecord,
        of: &CopyLocation,
        wish: PeerRequest,
    ) -> io::Result<(Connection, PeerResponse)> {
        let mut connection = self.dial(of.host.as_str()).await?;
        let answer = send_hello(
            &mut connection,
            &PeerHello {
                disk: record.id,
                copy: of.copy,
                request: wish,
            },
        )
        .await?;
        Ok((connection, answer))
    }

    /// Asks the owner to serve it the disk.
    pub(super) async fn forward(
        &self,
        record: &DiskRecord,
        cert_proof: Option<ClientCertProof>,
    ) -> Result<Connection, String> {
        let through = self.name.parse().expect("its name would do for a host");
        self.forward_in(
            Session {
                through,
                incarnation: 0,
                number: 0,
                requester: Requester::Plain,
            },
            record,
            cert_proof,
        )
        .await
    }

    pub(super) async fn forward_in(
        &self,
        session: Session,
        record: &DiskRecord,
        cert_proof: Option<ClientCertProof>,
    ) -> Result<Connection, String> {
        let wish = PeerRequest::Forward {
            session,
            cert_proof,
        };
        match self.ask(record, &record.owner, wish).await {
            Ok((connection, PeerResponse::Forward { .. })) => Ok(connection),
            Ok((_, refusal)) => Err(format!("{refusal:?}")),
            Err(error) => Err(error.to_string()),
        }
    }

    /// Returns what the rogue learns when `client` connects to it.
    pub(super) async fn meet(&self, client: &Security) -> Result<ClientCertProof> {
        let (near, far) = UnixStream::pair()?;
        let (accepted, _) = tokio::try_join!(
            self.security.accept(near.into()),
            client.start_tls(far.into())
        )?;
        accepted.cert_proof().cloned().context("no voucher")
    }
}

pub(super) fn swap(record: &DiskRecord, change: Change) -> CasRequest {
    CasRequest {
        disk: record.id,
        change,
        seen: RegistryMark::default(),
        position: Default::default(),
    }
}

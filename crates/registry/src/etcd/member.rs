//! The connection to one member of the cluster, and what its failures mean.

use std::{
    error::Error as _,
    iter,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use tonic::{
    Code, Request, Status, Streaming,
    client::Grpc,
    codegen::http::uri::PathAndQuery,
    metadata::MetadataValue,
    transport::{Channel, Endpoint},
};
use tonic_prost::ProstCodec;

use super::{
    connection::Connector,
    inspection::Findings,
    messages::{Method, WATCH_PATH, WatchRequest, WatchResponse},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd hangs up on a client that pings more often than every 5 s. Pings only clear away dead
/// connections: failover does not wait for them.
const PING_INTERVAL: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// The largest response that is accepted. The value is a judgement, far above a page of a listing.
const RESPONSE_BYTES_MAX: usize = 256 << 20;

/// A gRPC connection to one member. It connects on first use, and reconnects after a failure.
#[derive(Debug)]
pub(super) struct Member {
    pub address: SocketAddr,
    /// The id that the member at this address last gave in a round, or zero.
    pub id: AtomicU64,
    pub findings: Findings,
    /// When the transaction that it has answered last was sent, and when it was answered.
    pub last_answer: parking_lot::Mutex<Option<(tokio::time::Instant, tokio::time::Instant)>>,
    pub connector: Arc<Connector>,
    channel: Channel,
    /// The number of the channel's latest connection.
    connection: Arc<AtomicU64>,
}

#[derive(Debug)]
pub(super) struct Failure {
    pub kind: FailureKind,
    pub description: String,
}

/// What a failure says about whether the request took effect, and whether to retry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailureKind {
    /// The request never reached etcd's Raft log. It may be retried.
    NotProposed,
    /// The request never reached the log, and every other member would refuse it too.
    Refused,
    /// The revision asked for is gone, or the response is too large.
    OutOfRange,
    /// The request may have taken effect. Even "database space exceeded" can follow a write that
    /// was applied.
    Unknown,
}

impl Member {
    pub(super) fn new(address: SocketAddr, connector: &Arc<Connector>) -> Self {
        let connection = Arc::new(AtomicU64::new(0));
        let shared = (connector.clone(), connection.clone());
        let connect = tower::service_fn(move |_| {
            let (connector, latest) = shared.clone();
            async move {
                let connection = timeout(CONNECT_TIMEOUT, connector.connect(address)).await??;
                latest.store(connection.number, SeqCst);
                Ok::<_, std::io::Error>(TokioIo::new(connection))
            }
        });
        // The connector has the address and does the TLS; this URI only fills in the headers.
        let channel = Endpoint::from_static("http://etcd")
            .http2_keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .connect_with_connector_lazy(connect);
        Self {
            address,
            id: AtomicU64::new(0),
            findings: Findings::default(),
            last_answer: Default::default(),
            connector: connector.clone(),
            channel,
            connection,
        }
    }

    /// The number of the latest connection to this member, which may have closed since.
    pub(super) fn connection(&self) -> u64 {
        self.connection.load(SeqCst)
    }

    /// Awaits `calls` to this member. Also returns the number of the connection that served them,
    /// unless the channel connected meanwhile, which leaves that unknown.
    pub(super) async fn on_one_connection<T>(
        &self,
        calls: impl Future<Output = Result<T, Failure>>,
    ) -> Result<(Option<u64>, T), Failure> {
        let before = self.connection();
        let result = calls.await?;
        let after = self.connection();
        Ok(((before == after).then_some(after), result))
    }

    /// Sends one request and waits for its response. The caller must apply a timeout.
    pub(super) async fn call<M: Method>(&self, message: M) -> Result<M::Response, Failure> {
        let path = PathAndQuery::from_static(M::PATH);
        let response = self
            .ready()
            .await?
            .unary(request(message), path, ProstCodec::default())
            .await;
        response
            .map(tonic::Response::into_inner)
            .map_err(|status| self.failure(&status))
    }

    pub(super) async fn watch(
        &self,
        message: WatchRequest,
    ) -> Result<Streaming<WatchResponse>, Failure> {
        let messages = request(stream::iter([message]).chain(stream::pending()));
        let path = PathAndQuery::from_static(WATCH_PATH);
        let response = self
            .ready()
            .await?
            .streaming(messages, path, ProstCodec::default())
            .await;
        response
            .map(tonic::Response::into_inner)
            .map_err(|status| self.failure(&status))
    }

    async fn ready(&self) -> Result<Grpc<Channel>, Failure> {
        let mut client =
            Grpc::new(self.channel.clone()).max_decoding_message_size(RESPONSE_BYTES_MAX);
        client.ready().await.map_err(|error| Failure {
            kind: FailureKind::NotProposed,
            description: format!("etcd at {}: {error}", self.address),
        })?;
        Ok(client)
    }

    fn failure(&self, status: &Status) -> Failure {
        let causes = || iter::successors(status.source(), |&cause| cause.source());
        let kind = match (status.code(), status.message()) {
            _ if causes().any(|cause| cause.is::<tonic::ConnectError>()) => {
                FailureKind::NotProposed
            }
            (_, "etcdserver: no leader" | "etcdserver: too many requests") => {
                FailureKind::NotProposed
            }
            (Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated, _) => {
                FailureKind::Refused
            }
            (Code::ResourceExhausted, message) if message.contains("larger than max") => {
                FailureKind::Refused
            }
            (Code::OutOfRange, _) => FailureKind::OutOfRange,
            _ => FailureKind::Unknown,
        };
        let reason = causes()
            .last()
            .map_or(status.message().to_owned(), ToString::to_string);
        // A revision or a lease that is gone concerns only the request that named it.
        if status.source().is_none() && !matches!(status.code(), Code::OutOfRange | Code::NotFound)
        {
            self.connector.note_refusal(self.address, &reason);
        }
        Failure {
            kind,
            description: format!("etcd at {}: {reason}", self.address),
        }
    }
}

/// Wraps a message with the header that makes a member fail at once if etcd has no leader, instead
/// of waiting for an election.
fn request<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request
        .metadata_mut()
        .insert("hasleader", MetadataValue::from_static("true"));
    request
}

//! The few messages of etcd's gRPC API that are used, so that the build needs no `protoc`.
//!
//! Revisions and leases are `int64` in etcd, which has the same bytes on the wire as `uint64`.
//! A `oneof` is written as optional fields, for the same reason.

use std::net::SocketAddr;

use bytes::Bytes;
use prost::Message;

use super::keys;

/// A request that gets one response.
pub(super) trait Method: Message + Clone + 'static {
    const PATH: &str;
    type Response: Message + Default + 'static;

    /// Returns the response if it is a transaction's.
    fn as_transaction(_response: &Self::Response) -> Option<&TxnResponse> {
        None
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Header {
    #[prost(uint64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(uint64, tag = "3")]
    pub revision: u64,
    /// The Raft term of the last entry that the member has applied.
    #[prost(uint64, tag = "4")]
    pub term: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct KeyValue {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(uint64, tag = "3")]
    pub mod_revision: u64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
    #[prost(uint64, tag = "6")]
    pub lease: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Range {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub range_end: Vec<u8>,
    #[prost(uint64, tag = "3")]
    pub limit: u64,
    /// The revision to read at, or zero for the newest.
    #[prost(uint64, tag = "4")]
    pub revision: u64,
}

impl Range {
    pub(super) fn of(key: impl Into<Vec<u8>>) -> Self {
        Self {
            key: key.into(),
            ..Self::default()
        }
    }
}

impl Method for Range {
    const PATH: &str = "/etcdserverpb.KV/Range";
    type Response = RangeResponse;
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct RangeResponse {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub more: bool,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<Operation>,
    #[prost(message, repeated, tag = "3")]
    pub failure: Vec<Operation>,
}

impl Txn {
    /// Builds a transaction that ends by reading the name of the run, whether or not its conditions
    /// hold. Every response then says which run it belongs to, at no extra round trip.
    pub(super) fn new(compare: Vec<Compare>, mut success: Vec<Operation>) -> Self {
        let read_run = Operation::read(Range::of(keys::RUN));
        success.push(read_run.clone());
        Self {
            compare,
            success,
            failure: vec![read_run],
        }
    }
}

impl Method for Txn {
    const PATH: &str = "/etcdserverpb.KV/Txn";
    type Response = TxnResponse;

    fn as_transaction(response: &TxnResponse) -> Option<&TxnResponse> {
        Some(response)
    }
}

/// A transaction's condition. The operator is left out, because the default is equality.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Compare {
    #[prost(int32, tag = "2")]
    pub target: i32,
    #[prost(bytes = "vec", tag = "3")]
    pub key: Vec<u8>,
    /// Zero for an absent key.
    #[prost(uint64, optional, tag = "6")]
    pub mod_revision: Option<u64>,
    #[prost(bytes = "vec", optional, tag = "7")]
    pub value: Option<Vec<u8>>,
}

impl Compare {
    pub(super) fn version(key: Vec<u8>, mod_revision: u64) -> Self {
        const MOD_REVISION: i32 = 2;
        Self {
            target: MOD_REVISION,
            key,
            mod_revision: Some(mod_revision),
            value: None,
        }
    }

    /// Requires that the key has this value, or that it is absent if `value` is `None`.
    pub(super) fn has_value(key: &[u8], value: Option<String>) -> Self {
        const VALUE: i32 = 3;
        match value {
            None => Self::version(key.into(), 0),
            Some(value) => Self {
                target: VALUE,
                key: key.into(),
                mod_revision: None,
                value: Some(value.into()),
            },
        }
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Operation {
    #[prost(message, optional, tag = "1")]
    pub range: Option<Range>,
    #[prost(message, optional, tag = "2")]
    pub put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    pub delete: Option<Delete>,
}

impl Operation {
    pub(super) fn read(range: Range) -> Self {
        Self {
            range: Some(range),
            ..Self::default()
        }
    }

    /// Writes a key. A `lease` of zero means none.
    pub(super) fn put(key: Vec<u8>, value: Bytes, lease: u64) -> Self {
        Self {
            put: Some(Put { key, value, lease }),
            ..Self::default()
        }
    }

    pub(super) fn delete(key: Vec<u8>) -> Self {
        Self {
            delete: Some(Delete { key }),
            ..Self::default()
        }
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Put {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
    #[prost(uint64, tag = "3")]
    pub lease: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Delete {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct TxnResponse {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub results: Vec<OperationResult>,
}

impl TxnResponse {
    /// Returns the value of `key`, if the transaction read that key and found it.
    pub(super) fn value_of(&self, key: &[u8]) -> Option<String> {
        let mut entries = self.results.iter().flat_map(|result| &result.range.entries);
        let entry = entries.find(|entry| entry.key == key)?;
        Some(String::from_utf8_lossy(&entry.value).into_owned())
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct OperationResult {
    /// Empty unless the operation was a read.
    #[prost(message, required, tag = "1")]
    pub range: RangeResponse,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct MemberList {}

impl Method for MemberList {
    const PATH: &str = "/etcdserverpb.Cluster/MemberList";
    type Response = MemberListResponse;
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct MemberRemove {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

impl Method for MemberRemove {
    const PATH: &str = "/etcdserverpb.Cluster/MemberRemove";
    type Response = MemberListResponse;
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct MemberListResponse {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<ListedMember>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ListedMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

impl ListedMember {
    /// The address that the member advertises to clients. It has none until it has first started.
    pub(super) fn address(&self) -> Option<SocketAddr> {
        (self.client_urls.iter()).find_map(|url| url.split_once("://")?.1.parse().ok())
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct MemberStatus {}

impl Method for MemberStatus {
    const PATH: &str = "/etcdserverpb.Maintenance/Status";
    type Response = MemberStatusResponse;
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct MemberStatusResponse {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    /// The id of the member that this one takes for Raft's leader.
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    #[prost(string, repeated, tag = "8")]
    pub errors: Vec<String>,
    /// How much of the member's database is in use, for both the entries and their history.
    #[prost(uint64, tag = "9")]
    pub bytes_in_use: u64,
}

impl MemberStatusResponse {
    /// The names of the cluster's alarms, such as `NOSPACE`. While it has any, etcd refuses every put.
    pub(super) fn alarms(&self) -> impl Iterator<Item = &str> {
        let alarms = self.errors.iter().filter_map(|it| it.split_once("alarm:"));
        alarms.map(|(_, name)| name.trim())
    }
}

/// Discards the history before a revision.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Compact {
    #[prost(uint64, tag = "1")]
    pub revision: u64,
}

impl Method for Compact {
    const PATH: &str = "/etcdserverpb.KV/Compact";
    type Response = ();
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct LeaseGrant {
    #[prost(uint64, tag = "1")]
    pub ttl_seconds: u64,
}

impl Method for LeaseGrant {
    const PATH: &str = "/etcdserverpb.Lease/LeaseGrant";
    type Response = LeaseResponse;
}

/// Renews a lease. etcd defines this call as a stream, but a stream of one request and one response
/// is the same on the wire as a plain call.
#[derive(Clone, PartialEq, Message)]
pub(super) struct LeaseKeepAlive {
    #[prost(uint64, tag = "1")]
    pub lease: u64,
}

impl Method for LeaseKeepAlive {
    const PATH: &str = "/etcdserverpb.Lease/LeaseKeepAlive";
    type Response = LeaseResponse;
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct LeaseRevoke {
    #[prost(uint64, tag = "1")]
    pub lease: u64,
}

impl Method for LeaseRevoke {
    const PATH: &str = "/etcdserverpb.Lease/LeaseRevoke";
    type Response = LeaseResponse;
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct LeaseResponse {
    #[prost(uint64, tag = "2")]
    pub lease: u64,
    /// Not positive if the lease has expired.
    #[prost(int64, tag = "3")]
    pub ttl_seconds: i64,
}

pub(super) const WATCH_PATH: &str = "/etcdserverpb.Watch/Watch";

#[derive(Clone, PartialEq, Message)]
pub(super) struct WatchRequest {
    #[prost(message, required, tag = "1")]
    pub create: WatchCreate,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct WatchCreate {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub range_end: Vec<u8>,
    #[prost(uint64, tag = "3")]
    pub start_revision: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct WatchResponse {
    #[prost(bool, tag = "4")]
    pub canceled: bool,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<Event>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Event {
    /// An enumeration in etcd: 0 for a put, 1 for a delete.
    #[prost(bool, tag = "1")]
    pub deleted: bool,
    #[prost(message, required, tag = "2")]
    pub entry: KeyValue,
}

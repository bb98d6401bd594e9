//! The few messages of etcd's gRPC API that are used, so that the build needs no `protoc`.
//!
//! Revisions and leases are `int64` in etcd, which has the same bytes on the wire as `uint64`.
//! A `oneof` is written as optional fields, for the same reason.

use bytes::Bytes;
use prost::Message;

/// A request that gets one response.
pub(super) trait Method: Message + Clone + 'static {
    const PATH: &str;
    type Response: Message + Default + 'static;
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Header {
    #[prost(uint64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint64, tag = "3")]
    pub revision: u64,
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
}

impl Method for Txn {
    const PATH: &str = "/etcdserverpb.KV/Txn";
    type Response = TxnResponse;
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
}

impl Compare {
    pub(super) fn version(key: Vec<u8>, mod_revision: u64) -> Self {
        const MOD_REVISION: i32 = 2;
        Self {
            target: MOD_REVISION,
            key,
            mod_revision: Some(mod_revision),
        }
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Operation {
    #[prost(message, optional, tag = "2")]
    pub put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    pub delete: Option<Delete>,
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

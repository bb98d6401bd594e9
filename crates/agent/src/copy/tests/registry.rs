//! A registry of one record, which answers the agents' real client and obeys the test's orders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tidewater_api::agent::{CasRequest, CasResponse, LocatedRecord, Orders, RegistryMark};
use tidewater_ownership::{Change, DiskRecord, HostName};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// The disk's record, and the hosts' addresses. It makes no decisions of its own.
pub(super) struct Registry {
    /// Another disk, which has taken the name of the one in `record`.
    pub namesake: Mutex<Option<DiskRecord>>,
    pub record: watch::Sender<DiskRecord>,
    pub peers: Mutex<BTreeMap<HostName, String>>,
    pub address: String,
    /// While this is set, every request goes unanswered. Orders still arrive.
    pub is_down: AtomicBool,
}

impl Registry {
    pub(super) async fn start(record: DiskRecord) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let registry = Arc::new(Self {
            record: watch::Sender::new(record),
            peers: Mutex::default(),
            namesake: Mutex::default(),
            is_down: AtomicBool::new(false),
            address: listener.local_addr().unwrap().to_string(),
        });
        let serving = Arc::clone(&registry);
        tokio::spawn(async move {
            while let Ok((connection, _)) = listener.accept().await {
                tokio::spawn(Arc::clone(&serving).respond(connection));
            }
        });
        registry
    }

    pub(super) fn record(&self) -> DiskRecord {
        self.record.borrow().clone()
    }

    /// Makes a change that the record must accept.
    #[track_caller]
    pub(super) fn order(&self, change: &Change) {
        assert!(self.compare_and_swap(change), "{change:?} was refused");
    }

    /// Returns the orders that every host gets.
    pub(super) fn orders(&self) -> Orders {
        let LocatedRecord {
            mark,
            record,
            peers,
        } = self.locate();
        Orders {
            mark,
            records: vec![record],
            peers,
            ..Orders::default()
        }
    }

    fn compare_and_swap(&self, change: &Change) -> bool {
        self.record.send_if_modified(|record| {
            let applied = record.apply(change, 0);
            applied.map(|applied| *record = applied.record).is_ok()
        })
    }

    fn locate(&self) -> LocatedRecord {
        LocatedRecord {
            mark: RegistryMark::default(),
            record: self.record(),
            peers: self.peers.lock().clone(),
        }
    }

    /// Answers one request. A request with a body is a compare-and-swap, and any other is a lookup.
    async fn respond(self: Arc<Self>, connection: TcpStream) -> std::io::Result<()> {
        let mut connection = BufReader::new(connection);
        let mut request = Vec::new();
        let mut line = String::new();
        let mut is_by_id = false;
        while connection.read_line(&mut line).await? > "\r\n".len() {
            is_by_id |= line.contains("?id=");
            if let Some(length) = line.trim().strip_prefix("content-length: ") {
                request.resize(length.parse().unwrap(), 0);
            }
            line.clear();
        }
        connection.read_exact(&mut request).await?;
        if self.is_down.load(Ordering::Relaxed) {
            return Ok(());
        }
        let body = if request.is_empty() {
            let mut located = self.locate();
            if !is_by_id && let Some(namesake) = self.namesake.lock().clone() {
                located.record = namesake;
            }
            serde_json::to_string(&located)?
        } else {
            let request: CasRequest = serde_json::from_slice(&request)?;
            let won = self.compare_and_swap(&request.change);
            let located = self.locate();
            serde_json::to_string(&CasResponse {
                won,
                grant: None,
                located,
            })?
        };
        let head = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length:";
        let response = format!("{head} {}\r\n\r\n{body}", body.len());
        connection.write_all(response.as_bytes()).await
    }
}

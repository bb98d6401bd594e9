//! The leader is whoever's lease holds the leader key. Every candidate polls that key.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use super::{
    cluster::{Cluster, leader_request},
    keys,
    messages::{Compare, LeaseGrant, LeaseKeepAlive, LeaseRevoke, Operation, Put, Txn},
};
use crate::{error::Error, registry::Campaign, transaction::Outcome};

const LEASE: Duration = Duration::from_secs(3);
/// Counted from before a renewal is sent, so a leader that is cut off steps down before etcd
/// lets its lease go.
const TERM: Duration = Duration::from_millis(2800);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn campaign(cluster: Arc<Cluster>, advertised: String) -> Campaign {
    let (leadership, leading) = watch::channel(false);
    let mut candidate = Candidate {
        cluster,
        advertised,
        lease: None,
        newly_started: true,
    };
    tokio::spawn(async move {
        tokio::select! {
            () = leadership.closed() => {}
            () = candidate.run(&leadership) => {}
        }
        if let Some(lease) = candidate.lease {
            if let Err(error) = candidate.cluster.ask(LeaseRevoke { lease }).await {
                tracing::debug!(%error, "cannot revoke the leader's lease, so it is left to expire");
            }
        }
    });
    Campaign(leading)
}

struct Candidate {
    cluster: Arc<Cluster>,
    advertised: String,
    lease: Option<u64>,
    /// Only until it has first held office or seen a rival may it displace its own value, so
    /// that two candidates that wrongly share one do not depose each other for ever.
    newly_started: bool,
}

impl Candidate {
    async fn run(&mut self, leadership: &watch::Sender<bool>) {
        let mut term_end = None;
        loop {
            term_end = match term_end {
                Some(end) => timeout_at(end, self.renew()).await.ok().flatten(),
                None => self.poll().await.unwrap_or_else(|error| {
                    tracing::debug!(%error, "cannot take part in the election");
                    None
                }),
            };
            let leading = term_end.is_some();
            leadership.send_if_modified(|led| std::mem::replace(led, leading) != leading);
            if !leading {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn renew(&mut self) -> Option<Instant> {
        loop {
            sleep(POLL_INTERVAL).await;
            match self.poll().await {
                Ok(term_end) => return term_end,
                Err(error) => tracing::debug!(%error, "cannot renew the leader's lease"),
            }
        }
    }

    /// Keeps or takes office if it can, and then says when the term ends.
    async fn poll(&mut self) -> Result<Option<Instant>, Error> {
        let holder = self.cluster.ask(leader_request()).await?.entries.pop();
        let term_end = Instant::now() + TERM;
        let leading = match holder {
            None => self.acquire(0).await?,
            Some(holder) if Some(holder.lease) == self.lease => {
                let request = LeaseKeepAlive {
                    lease: holder.lease,
                };
                self.cluster.ask(request).await?.ttl_seconds > 0
            }
            Some(holder) if self.newly_started && holder.value == self.advertised.as_bytes() => {
                self.acquire(holder.mod_revision).await?
            }
            Some(_) => false,
        };
        self.newly_started = false;
        Ok((leading && Instant::now() < term_end).then_some(term_end))
    }

    /// If the outcome is unknown, the next poll finds this lease on the key or does not.
    async fn acquire(&mut self, version: u64) -> Result<bool, Error> {
        let lease = self
            .cluster
            .ask(LeaseGrant {
                ttl_seconds: LEASE.as_secs(),
            })
            .await?
            .lease;
        self.lease = Some(lease);
        let put = Put {
            key: keys::LEADER.into(),
            value: self.advertised.clone().into(),
            lease,
        };
        let acquire = Txn {
            compare: vec![Compare::version(keys::LEADER.into(), version)],
            success: vec![Operation {
                put: Some(put),
                delete: None,
            }],
        };
        // A late copy is harmless: the key is free again only once this lease is gone or
        // displaced, and a put under a lease that nobody renews does not last.
        Ok(self.cluster.commit_racing(acquire).await? != Outcome::Conflict)
    }
}

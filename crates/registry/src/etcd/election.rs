//! Leader election through an etcd lease.
//!
//! The leader is the candidate whose lease is attached to the leader key. Every candidate polls
//! that key. The leader renews its lease, and the others try to create the key once it has expired.
//!
//! A candidate has a thread and connections of its own. On its caller's runtime, each renewal would queue about ten
//! times behind the fleet's requests. A busy leader would then lose its lease, and leave the next one even more to do.
//! Each poll still waits for one *pulse* from that runtime, so a leader that hangs is replaced as soon as a dead one.

use std::{sync::Arc, thread, time::Duration};

use tokio::{
    runtime,
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use super::{
    cluster::{Cluster, leader_request},
    compaction, keys,
    messages::{Compare, LeaseGrant, LeaseKeepAlive, LeaseRevoke, Operation, Txn},
};
use crate::{error::Error, registry::Campaign, transaction::Outcome};

/// The lease's time to live. The value is a judgement. With it, another controller was measured to
/// lead about 3.5 s after the leader's death (see `journal/registry.md`).
const LEASE: Duration = Duration::from_secs(3);
/// How long a candidate considers itself leader after each renewal. It is shorter than the lease
/// and is counted from before the renewal is sent, so a leader that is cut off steps down before
/// etcd expires its lease.
const TERM: Duration = Duration::from_millis(2800);
/// The pause between polls, which gives a leader about ten chances to renew in each term.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Starts the thread that campaigns. It revokes its lease when the [`Campaign`] is dropped.
pub(super) fn campaign(cluster: Arc<Cluster>, advertised: String) -> Campaign {
    let (leadership, leading) = watch::channel(false);
    let (heart, pulse) = watch::channel(());
    let (shared, led) = (cluster.clone(), leadership.clone());
    let stand = async move {
        let candidate = Candidate {
            cluster: shared.apart(),
            shared,
            pulse,
            advertised,
            lease: None,
            newly_started: true,
        };
        candidate.stand(&led).await;
    };
    let thread = thread::Builder::new().name("election".into()).spawn(|| {
        let runtime = runtime::Builder::new_current_thread().enable_all().build();
        (runtime.expect("the election needs a runtime")).block_on(stand);
    });
    thread.expect("the election needs a thread");
    tokio::spawn(async move {
        let beat = async {
            loop {
                sleep(POLL_INTERVAL).await;
                heart.send_replace(());
            }
        };
        tokio::select! {
            () = leadership.closed() => {}
            () = beat => {}
            () = compaction::run(&cluster, &leadership) => {}
        }
    });
    Campaign(leading)
}

struct Candidate {
    /// The registry's own client, which learns of new members.
    shared: Arc<Cluster>,
    cluster: Cluster,
    pulse: watch::Receiver<()>,
    advertised: String,
    /// The lease that this candidate was granted last.
    lease: Option<u64>,
    /// True until the first poll has succeeded. Only then may the candidate displace a leader that
    /// advertises the same value. Otherwise two candidates that share a value by mistake would
    /// depose each other for ever.
    newly_started: bool,
}

impl Candidate {
    async fn stand(mut self, leadership: &watch::Sender<bool>) {
        tokio::select! {
            () = leadership.closed() => {}
            () = self.run(leadership) => {}
        }
        if let Some(lease) = self.lease
            && let Err(error) = self.cluster.ask(LeaseRevoke { lease }).await
        {
            tracing::debug!(%error, "cannot revoke the leader's lease, so it is left to expire");
        }
    }

    /// Waits until the next poll is due, which it never is once the caller's runtime has ended.
    async fn await_pulse(&mut self) {
        if self.pulse.changed().await.is_err() {
            std::future::pending().await
        }
    }

    async fn run(&mut self, leadership: &watch::Sender<bool>) {
        let mut term_end = None;
        loop {
            term_end = match term_end {
                Some(end) => timeout_at(end, self.renew())
                    .await
                    .unwrap_or_else(|_elapsed| {
                        tracing::warn!("the leader's term ended before etcd renewed its lease");
                        None
                    }),
                None => self.poll().await.unwrap_or_else(|error| {
                    tracing::debug!(%error, "cannot take part in the election");
                    None
                }),
            };
            let leading = term_end.is_some();
            leadership.send_if_modified(|led| std::mem::replace(led, leading) != leading);
            if !leading {
                self.await_pulse().await;
            }
        }
    }

    /// Polls until etcd responds. Returns the end of the new term, or `None` if leadership is lost.
    async fn renew(&mut self) -> Option<Instant> {
        loop {
            self.await_pulse().await;
            match self.poll().await {
                Ok(term_end) => return term_end,
                Err(error) => tracing::debug!(%error, "cannot renew the leader's lease"),
            }
        }
    }

    /// Renews or acquires the leadership if possible. Returns the end of the term if this candidate
    /// now leads.
    async fn poll(&mut self) -> Result<Option<Instant>, Error> {
        if self.cluster.addresses() != self.shared.addresses() {
            self.cluster = self.shared.apart();
        }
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

    /// Tries to put the leader key under a new lease, on condition that the key has `version`,
    /// where 0 means absent. If the outcome is unknown, the next poll sees whose lease the key has.
    async fn acquire(&mut self, version: u64) -> Result<bool, Error> {
        let lease = self
            .cluster
            .ask(LeaseGrant {
                ttl_seconds: LEASE.as_secs(),
            })
            .await?
            .lease;
        self.lease = Some(lease);
        let put = Operation::put(keys::LEADER.into(), self.advertised.clone().into(), lease);
        let unchanged = Compare::version(keys::LEADER.into(), version);
        let acquire = Txn::new(vec![unchanged], vec![put]);
        // A duplicate of this transaction that arrives late is harmless. The key is free again only
        // once this lease has expired or been displaced, and a key under a lease that nobody renews
        // soon expires.
        Ok(self.cluster.commit_racing(acquire).await? != Outcome::Conflict)
    }
}

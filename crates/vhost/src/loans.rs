//! Spreads one guest's busy rings over several threads.
//!
//! While the connection's thread is too busy for all its rings, it *lends* some to *helpers*, which are tasks on other threads.
//! A ring always has one thread, which takes, runs and completes its requests. The connection *recalls* every ring before it
//! handles a message, so a helper never sees the guest's memory or rings change. A recall waits for no request: those that are
//! running come back with their rings. `journal/threads-for-queues.md` has the reasons.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

use crate::disk::Disk;
use crate::requests::Requests;
use crate::session::UNKICKED_INTERVAL;
use crate::setup::Setup;

/// The most threads that serve one guest. The constants here are judgements.
const THREADS_MAX: usize = 4;
/// After this long the rings are recalled, and are lent again only if they are still busy.
const LOAN_TIME: Duration = Duration::from_secs(1);

/// One connection's helpers. They last as long as it does, because its requests may have left timers and sockets on their threads.
pub(crate) struct Loans<D: Disk> {
    helpers: Vec<Arc<Mutex<Helper<D>>>>,
    /// When the session must call [`Self::recall`], while any ring is lent.
    pub due_at: Option<Instant>,
}

struct Helper<D: Disk> {
    loan: Option<Loan<D>>,
    /// It is set once the helper's task runs. Until then it is lent nothing.
    waker: Option<Waker>,
    is_over: bool,
}

struct Loan<D: Disk> {
    setup: Setup,
    requests: Requests<D>,
    has_begun: bool,
}

impl<D: Disk> Loans<D> {
    pub(crate) fn new() -> Self {
        Self {
            helpers: Vec::new(),
            due_at: None,
        }
    }

    /// Deals the `busy` rings out among this thread and the helpers, unless some are lent already.
    pub(crate) fn spread(&mut self, busy: &[usize], setup: &mut Setup, own: &mut Requests<D>) {
        if self.due_at.is_some() {
            return;
        }
        let wanted = busy.len().clamp(1, THREADS_MAX) - 1;
        while self.helpers.len() < wanted {
            let helper = Arc::new(Mutex::new(Helper {
                loan: None,
                waker: None,
                is_over: false,
            }));
            own.disk
                .run_on_another_thread(Box::pin(help(Arc::clone(&helper))));
            self.helpers.push(helper);
        }
        let running = self.helpers.iter().filter(|it| it.lock().waker.is_some());
        let helpers = Vec::from_iter(running.take(wanted));
        let threads = helpers.len() + 1;
        for (number, helper) in (1..).zip(helpers) {
            let helper = &mut *helper.lock();
            let rings = Vec::from_iter(busy[number..].iter().copied().step_by(threads));
            helper.loan = Some(Loan {
                setup: setup.lend(&rings),
                requests: own.share(&rings, threads),
                has_begun: false,
            });
            helper.wake();
            self.due_at = Some(Instant::now() + LOAN_TIME);
        }
    }

    /// Takes back every ring, with its running requests.
    pub(crate) fn recall(&mut self, setup: &mut Setup, own: &mut Requests<D>) {
        self.due_at = None;
        for loan in self.helpers.iter().filter_map(|it| it.lock().loan.take()) {
            setup.take_back(loan.setup);
            own.take_over(loan.requests);
        }
    }
}

impl<D: Disk> Drop for Loans<D> {
    fn drop(&mut self) {
        for helper in &self.helpers {
            let helper = &mut *helper.lock();
            helper.is_over = true;
            helper.wake();
        }
    }
}

async fn help<D: Disk>(helper: Arc<Mutex<Helper<D>>>) {
    let mut unkicked = pin!(sleep(UNKICKED_INTERVAL));
    while poll_fn(|context| helper.lock().poll_slice(context, unkicked.as_mut())).await {
        tokio::task::yield_now().await;
    }
}

impl<D: Disk> Helper<D> {
    fn wake(&self) {
        self.waker.iter().for_each(Waker::wake_by_ref);
    }

    /// Serves the lent rings for a moment. It is ready with false once the connection has ended.
    fn poll_slice(
        &mut self,
        context: &mut Context<'_>,
        mut unkicked: Pin<&mut Sleep>,
    ) -> Poll<bool> {
        if self.is_over {
            return Poll::Ready(false);
        }
        (self.waker.get_or_insert_with(|| context.waker().clone())).clone_from(context.waker());
        let Some(Loan {
            setup,
            requests,
            has_begun,
        }) = &mut self.loan
        else {
            return Poll::Pending;
        };
        if !std::mem::replace(has_begun, true) {
            setup.rings.iter_mut().for_each(|it| it.watch_kicks_here());
        }
        if requests.poll_for_a_slice(setup) || setup.resume_kicks() {
            return Poll::Ready(true);
        }
        if let Poll::Ready(Some(ended)) = requests.running.poll_next_unpin(context) {
            requests.complete_finished(setup, ended);
            return Poll::Ready(true);
        }
        if setup.rings.iter().any(|it| it.may_miss_kicks())
            && unkicked.as_mut().poll(context).is_ready()
        {
            unkicked.reset(Instant::now() + UNKICKED_INTERVAL);
            return Poll::Ready(true);
        }
        setup.poll_kicks(context).map(|()| true)
    }
}

//! A disk in memory that records its requests, and can delay or lose a write.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_vhost::{Arrival, Disk, ExpectedMemory, WriteSessionId};
use tokio::runtime::Builder;
use tokio::sync::watch;

pub(crate) const SIZE_BYTES: usize = 1 << 20;
/// Writes to this offset are treated as [`Slow`] says.
pub(crate) const SLOW_OFFSET: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct State {
    pub bytes: Vec<u8>,
    pub write_session: WriteSessionId,
    /// Whether the hypervisor is expected to boot its guest, and not to bring memory along.
    pub expects_boot: bool,
    /// The attachment under which the expected guest has booted.
    pub booted_under: u64,
    /// How often the server has asked for the write session of a guest that has arrived.
    pub arrivals: usize,
    /// Whether such a request is never answered.
    pub holds_arrivals: bool,
    /// How often the server has said that the hypervisor makes a new device.
    pub new_devices: usize,
    /// The write session on which the guest may rely, even after a reset.
    pub relies_on: Option<WriteSessionId>,
    /// Where the guest has last stopped, and what the server has last said of memory that had arrived.
    pub stop: Option<u64>,
    pub arrival: Option<Arrival>,
    pub executed: Vec<Request>,
    /// Whether the server has said that the hypervisor has gone.
    pub is_hung_up: bool,
    /// How many requests had been executed each time that another task on the server's thread got a turn.
    pub turns: Vec<usize>,
    /// How long each request keeps its thread busy.
    pub work: Duration,
    pub is_slow_write_on_helper: bool,
}

/// What happens to writes to [`SLOW_OFFSET`].
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Slow {
    /// They are executed like any other.
    Passes,
    /// They wait until the setting changes.
    Held,
    /// They fail without being executed, as if their server had died first.
    Lost,
}

#[derive(Clone)]
pub(crate) struct Ram {
    pub state: Arc<Mutex<State>>,
    pub slow: watch::Sender<Slow>,
    /// The write session that this device was opened for.
    opened_with: WriteSessionId,
}

impl Ram {
    /// Serves this disk on the calling thread, until the hypervisor disconnects.
    pub(crate) fn serve(&self, socket: UnixStream) -> io::Result<()> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(tidewater_vhost::serve(socket, &Arc::new(self.clone())))
    }

    pub(crate) fn new() -> Self {
        let state = Mutex::new(State {
            bytes: vec![0; SIZE_BYTES],
            ..State::default()
        })
        .into();
        Self {
            state,
            slow: watch::Sender::new(Slow::Passes),
            opened_with: WriteSessionId::default(),
        }
    }

    /// Fences the guest by making a new attachment, which is the second word of the session.
    pub(crate) fn attach(&self) {
        self.state.lock().write_session[1] += 1;
    }

    pub(crate) fn lose_writes(&self) {
        self.state.lock().write_session[0] += 1;
    }
}

impl Disk for Ram {
    type Device = Self;

    fn name(&self) -> String {
        "ram".into()
    }

    fn size_bytes(&self) -> u64 {
        SIZE_BYTES as u64
    }

    async fn current_write_session(&self, has_arrived: bool) -> WriteSessionId {
        self.state.lock().arrivals += usize::from(has_arrived);
        if has_arrived && self.state.lock().holds_arrivals {
            std::future::pending::<()>().await;
        }
        self.state.lock().write_session
    }

    async fn note_new_device(&self) {
        self.state.lock().new_devices += 1;
    }

    fn has_reliance(&self) -> bool {
        self.state.lock().relies_on.is_some()
    }

    fn may_begin(&self, write_session: WriteSessionId) -> bool {
        let relies_on = &mut self.state.lock().relies_on;
        relies_on.get_or_insert(write_session)[0] == write_session[0]
    }

    async fn note_stop(&self, position: u64) {
        let state = &mut *self.state.lock();
        (state.stop, state.relies_on) = (Some(position), None);
    }

    fn note_boot(&self) {
        self.state.lock().relies_on = None;
    }

    fn expects_arrival(&self) -> bool {
        !self.state.lock().expects_boot
    }

    fn expected_memory(
        &self,
        [since, attachment]: WriteSessionId,
        arrival: Arrival,
    ) -> ExpectedMemory {
        let state = &mut *self.state.lock();
        state.arrival = Some(arrival);
        ExpectedMemory {
            ids: Vec::from_iter((state.booted_under..=attachment).map(|it| [since, it])),
            is_trusted: false,
        }
    }

    fn run_on_another_thread(&self, work: BoxFuture<'static, ()>) {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let helper = thread::Builder::new().name("helper".into());
        helper.spawn(move || runtime.block_on(work)).unwrap();
    }

    fn open(&self, write_session: WriteSessionId) -> Self {
        Self {
            opened_with: write_session,
            ..self.clone()
        }
    }
}

impl BlockDevice for Ram {
    fn size_bytes(&self) -> u64 {
        SIZE_BYTES as u64
    }

    fn is_read_only(&self) -> bool {
        false
    }

    fn hang_up(&self) {
        self.state.lock().is_hung_up = true;
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let work = self.state.lock().work;
        thread::sleep(work);
        if matches!(
            request,
            Request::Write {
                offset: SLOW_OFFSET,
                ..
            }
        ) {
            self.state.lock().is_slow_write_on_helper = thread::current().name() == Some("helper");
            let mut slow = self.slow.subscribe();
            if *slow.wait_for(|slow| *slow != Slow::Held).await.unwrap() == Slow::Lost {
                return Err(Error::Io("its server has died".into()));
            }
        }
        let state = &mut *self.state.lock();
        if state.write_session != self.opened_with {
            return Err(Error::MustDisconnect("writes were lost".into()));
        }
        state.executed.push(request.clone());
        let shared = Arc::clone(&self.state);
        tokio::spawn(async move {
            let state = &mut *shared.lock();
            state.turns.push(state.executed.len());
        });
        let range = |offset: u64, length: u64| {
            usize::try_from(offset).unwrap()..usize::try_from(offset + length).unwrap()
        };
        match request {
            Request::Read { offset, length } => {
                return Ok(Reply::Data(
                    state.bytes[range(offset, length.into())].to_vec().into(),
                ));
            }
            Request::Write { offset, data, .. } => {
                state.bytes[range(offset, data.len() as u64)].copy_from_slice(&data);
            }
            Request::Zero { offset, length, .. } => state.bytes[range(offset, length)].fill(0),
            Request::Extents { length, .. } => {
                let hole = false;
                return Ok(Reply::Extents(vec![tidewater_device::Extent {
                    length,
                    hole,
                }]));
            }
            Request::Flush => {}
        }
        Ok(Reply::Done)
    }
}

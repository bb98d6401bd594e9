//! The write gate. Reads pass through it too, since a former owner's would be out of date.

use parking_lot::Mutex;
use tidewater_device::Error;
use tokio::sync::Notify;

#[derive(Debug, Default)]
pub struct Gate {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Debug, Default)]
struct State {
    setting: Setting,
    inside: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Setting {
    /// Who owns the disk is undecided, so requests wait.
    #[default]
    Closed,
    Open,
    /// For good.
    Refusing,
}

/// Held from before a request touches the disk until its answer is known.
#[derive(Debug)]
pub(crate) struct Pass<'a>(&'a Gate);

impl Gate {
    pub fn open(&self) {
        self.set(Setting::Open);
    }

    /// Lets no more requests in. [`Gate::drained`] waits for those that are.
    pub fn close(&self) {
        self.set(Setting::Closed);
    }

    pub(crate) fn refuse(&self) {
        self.set(Setting::Refusing);
    }

    pub fn is_open(&self) -> bool {
        self.state.lock().setting == Setting::Open
    }

    pub fn is_refusing(&self) -> bool {
        self.state.lock().setting == Setting::Refusing
    }

    pub async fn drained(&self) {
        self.until(|state| (state.inside == 0).then_some(())).await;
    }

    /// Waits until ownership is decided, and says whether it went to this copy.
    pub async fn decided(&self) -> bool {
        self.enter().await.is_ok()
    }

    pub(crate) async fn enter(&self) -> Result<Pass<'_>, Error> {
        self.until(|state| match state.setting {
            Setting::Closed => None,
            Setting::Refusing => Some(Err(Error::NotOwner)),
            Setting::Open => {
                state.inside += 1;
                Some(Ok(Pass(self)))
            }
        })
        .await
    }

    fn set(&self, setting: Setting) {
        let mut state = self.state.lock();
        if state.setting != Setting::Refusing {
            state.setting = setting;
            self.changed.notify_waiters();
        }
    }

    async fn until<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = ready(&mut self.state.lock()) {
                return result;
            }
            changed.await;
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.inside -= 1;
        if state.inside == 0 && state.setting != Setting::Open {
            self.0.changed.notify_waiters();
        }
    }
}

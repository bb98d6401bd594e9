//! Single pages for [`Buffer`](crate::Buffer)s, which are the size of most of a guest's small requests.
//!
//! Invariant: each page of a slab has exactly one [`Page`], for as long as the process lives. Suppose that a guest's thread takes
//! one for a write, and that the tracker's thread drops it. It joins that thread's list, later moves to the pool in a
//! *bundle*, and from there to any thread. If it lies in the pool from one [`release_unused`] to the next, the kernel gets its memory back.
//!
//! The allocator would leave a gap of up to a page beside each aligned one, and fill that with longer-lived things
//! (`journal/bugs/exports-13-snapshot-memory.md`).

use std::cell::RefCell;

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

pub(crate) const PAGE_BYTES: usize = 4096;
/// A thread keeps up to twice this many pages, which is enough for a guest's usual depth.
const BUNDLE_PAGES: usize = 32;
const SLAB_BYTES: usize = 1 << 20;

/// One whole page, which the kernel pins, and a device takes, as one segment. It must go back through [`give_back`].
pub(crate) type Page = &'static mut [u8; PAGE_BYTES];

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

thread_local! {
    static OWN: RefCell<Own> = const { RefCell::new(Own(Vec::new())) };
}

/// One thread's spare pages.
struct Own(Vec<Page>);

impl Drop for Own {
    fn drop(&mut self) {
        POOL.lock().put(std::mem::take(&mut self.0));
    }
}

struct Pool {
    /// The most recently used is last. None is empty.
    bundles: Vec<Vec<Page>>,
    /// How many of the first bundles have lain here since the last [`release_unused`].
    unused: usize,
    /// The pages that take no memory.
    released: Vec<Page>,
}

impl Pool {
    const fn new() -> Self {
        Self {
            bundles: Vec::new(),
            unused: 0,
            released: Vec::new(),
        }
    }

    fn put(&mut self, bundle: Vec<Page>) {
        self.bundles.extend((!bundle.is_empty()).then_some(bundle));
    }

    fn take(&mut self) -> Vec<Page> {
        if let Some(bundle) = self.bundles.pop() {
            self.unused = self.unused.min(self.bundles.len());
            return bundle;
        } else if self.released.is_empty() {
            let slab = MmapMut::map_anon(SLAB_BYTES).expect("out of memory");
            // The kernel would otherwise join slabs into huge pages, and so fill the released ones again.
            slab.advise(Advice::NoHugePage).ok();
            let pages = Box::leak(Box::new(slab)).as_chunks_mut().0;
            self.released.extend(pages.iter_mut().rev());
        }
        (self.released).split_off(self.released.len().saturating_sub(BUNDLE_PAGES))
    }

    fn take_unused(&mut self) -> Vec<Page> {
        let unused = self.bundles.drain(..self.unused).flatten().collect();
        self.unused = self.bundles.len();
        unused
    }
}

/// Returns a page, whose contents are arbitrary.
pub(crate) fn take() -> Page {
    with_own(|pages| {
        if pages.is_empty() {
            *pages = POOL.lock().take();
        }
        pages.pop().expect("no bundle is empty")
    })
}

pub(crate) fn give_back(page: Page) {
    with_own(|pages| {
        pages.push(page);
        if pages.len() >= 2 * BUNDLE_PAGES {
            POOL.lock().put(pages.split_off(BUNDLE_PAGES));
        }
    });
}

/// A thread that is ending has no list any more, and gets one for the moment.
fn with_own<T>(work: impl FnOnce(&mut Vec<Page>) -> T) -> T {
    match OWN.try_with(|_| ()) {
        Ok(()) => OWN.with_borrow_mut(|own| work(&mut own.0)),
        Err(_) => work(&mut Own(Vec::new()).0),
    }
}

/// Gives the kernel the memory of the pages that nobody has used since the last call.
pub(crate) fn release_unused() {
    let mut pages = POOL.lock().take_unused();
    release(&mut pages);
    POOL.lock().released.extend(pages.into_iter().rev());
}

/// Sorts `pages`, and frees their memory. Where the system's pages are larger, it leaves those that have others too.
fn release(pages: &mut [Page]) {
    // SAFETY: the call takes no memory.
    let unit = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
    let unit = usize::try_from(unit).expect("pages have a size");
    let address = |page: &Page| page.as_ptr().addr();
    pages.sort_unstable_by_key(address);
    for run in pages.chunk_by_mut(|page, next| address(page) + PAGE_BYTES == address(next)) {
        let start = address(&run[0]).next_multiple_of(unit);
        let end = (address(&run[0]) + run.len() * PAGE_BYTES) / unit * unit;
        if start < end {
            let start_pointer = run[0].as_mut_ptr().with_addr(start).cast();
            // SAFETY: all of the range is borrowed exclusively. It stays mapped, and reads as zeroes afterwards.
            unsafe { libc::madvise(start_pointer, end - start, libc::MADV_DONTNEED) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pages_that_have_lain_idle_for_a_whole_period_are_released() {
        let mut pool = Pool::new();
        let [mut held, mut idle, mut busy] = [(); 3].map(|()| pool.take());
        (held.iter_mut().chain(&mut idle).chain(&mut busy)).for_each(|page| page.fill(7));
        pool.put(idle);
        pool.put(busy);
        assert!(pool.take_unused().is_empty());

        let busy = pool.take();
        pool.put(busy);
        let mut unused = pool.take_unused();
        release(&mut unused);
        assert_eq!(unused.len(), BUNDLE_PAGES);
        assert!(unused.iter().all(|page| **page == [0; PAGE_BYTES]));
        assert!((held.iter().chain(&pool.take())).all(|page| **page == [7; PAGE_BYTES]));
    }

    #[test]
    fn pages_lie_side_by_side() {
        let mut pool = Pool::new();
        let pages = Vec::from_iter((0..4).flat_map(|_| pool.take()));
        let addresses = || pages.iter().map(|page| page.as_ptr().addr());
        let span = addresses().max().unwrap() - addresses().min().unwrap();
        assert_eq!(span, (pages.len() - 1) * PAGE_BYTES);
    }
}

//! Waits for a thread that the process cannot do without, while a limit on tasks refuses it.

use std::ffi::{c_int, c_void};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use libc::{pthread_attr_t, pthread_t};

/// After this long the limit is probably filled by this process's own threads, which only its restart frees.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

type Start = extern "C" fn(*mut c_void) -> *mut c_void;
type Create =
    unsafe extern "C" fn(*mut pthread_t, *const pthread_attr_t, Start, *mut c_void) -> c_int;

static SYSTEMS: LazyLock<Create> = LazyLock::new(|| {
    // SAFETY: the name is a C string.
    let found = unsafe { libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr()) };
    // SAFETY: the pointer is null, or is to the C library's function, which has this type.
    let found = unsafe { std::mem::transmute::<*mut c_void, Option<Create>>(found) };
    found.expect("the C library is linked dynamically")
});

/// Takes the place of the C library's function throughout the executable. `tidewater_blocking` says why.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    start: Start,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: these are the caller's arguments, of which a call that has failed has kept none.
    let create = || unsafe { SYSTEMS(thread, attributes, start, argument) };
    let mut error = create();
    if error == libc::EAGAIN && tidewater_blocking::must_start_thread() {
        let began = Instant::now();
        while error == libc::EAGAIN && began.elapsed() < PATIENCE {
            std::thread::sleep(RETRY_INTERVAL);
            error = create();
        }
    }
    error
}

//! Notices when a wire or stored format changes, and checks the change against the rules in
//! CONTRIBUTING.md.
//!
//! `golden/protocol-N` describes version N of the protocols and the registry, and `golden/files-N`
//! describes format N of the files on a host. Each folder has two kinds of golden file:
//!
//! - `types.txt` is a [`Schema`], which lists every serialized type. It is read from the source code,
//!   so it also covers types that are private or new.
//! - The other files hold real bytes. They cover what is encoded by hand, such as headers and checksums.
//!
//! `retired.txt` lists the members of earlier versions that are no longer used.
//!
//! `TIDEWATER_BLESS=1 cargo test -p tidewater-formats` writes the golden files that are missing. It
//! never replaces one, so a released version's files cannot change by accident.

mod members;
mod retired;
mod rules;
mod schema;
mod source;

use std::path::{Path, PathBuf};
use std::{env, fs};

pub use members::serialized_name;
pub use retired::Retirements;
pub use rules::{Family, violations};
pub use schema::Schema;
pub use source::Schemas;

/// What a developer must do when a golden file no longer fits.
pub const ADVICE: &str = "A format has changed. Follow \"Changing a format\" in CONTRIBUTING.md. If no \
    release has the present version yet, remove its folder from lab/formats/golden, and run \
    `TIDEWATER_BLESS=1 cargo test -p tidewater-formats`.";

/// Returns the path of the golden file `name` of one version. `family` is `protocol` or `files`.
pub fn golden_path(family: &str, version: u32, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("golden/{family}-{version}/{name}"))
}

/// Writes the golden file at `path`, if it is missing and the tests were asked to.
pub fn bless(path: &Path, contents: impl FnOnce() -> Vec<u8>) {
    if env::var_os("TIDEWATER_BLESS").is_some() && !path.exists() {
        fs::create_dir_all(path.with_file_name("")).expect("the checkout is writable");
        fs::write(path, contents()).expect("the checkout is writable");
    }
}

/// Panics unless the golden file at `path` holds `actual`, and shows the first line that differs.
#[track_caller]
pub fn expect_golden(path: &Path, actual: &str) {
    let golden = fs::read_to_string(path).unwrap_or_default();
    let lines = |text| str::lines(text).map(Some).chain([None]);
    let mut pairs = (1..).zip(lines(&golden).zip(lines(actual)));
    if let Some((number, (was, is))) = pairs.find(|(_, (was, is))| was != is) {
        let (was, is) = (was.unwrap_or_default(), is.unwrap_or_default());
        panic!("{}:{number}\n- {was}\n+ {is}\n{ADVICE}", path.display());
    }
}

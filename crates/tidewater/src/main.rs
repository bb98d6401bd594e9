//! The `tidewater` executable.

#[cfg(not(target_feature = "crt-static"))]
mod threads;

fn main() -> std::process::ExitCode {
    tidewater::main()
}

//! The `tidewater` executable.

fn main() -> std::process::ExitCode {
    tidewater::main()
}

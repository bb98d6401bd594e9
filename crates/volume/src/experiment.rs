//! Switches between rival designs, for as long as they are being measured.

pub fn is(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TIDEWATER_EXPERIMENT").unwrap_or_default());
    !CHOSEN.is_empty() && CHOSEN.split(',').any(|chosen| chosen == name)
}

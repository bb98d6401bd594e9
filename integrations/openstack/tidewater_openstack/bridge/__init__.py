"""`tidewater-bridge`, which lets evacuations and rollouts drain hosts through Nova.

It uses only OpenStack's public APIs, decides nothing, and stores nothing. `survey` describes the cloud to the leading
controller, and `migrations` carries that controller's orders out. `crates/api/src/nova.rs` defines both messages.
"""

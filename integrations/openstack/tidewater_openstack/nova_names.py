"""Checks the private names of Nova on which the compute driver relies. Nova promises nothing about them."""

import inspect

# Each method's first parameters. The driver passes any further ones on untouched.
PRIVATE = {
    "_get_volume_driver": "connection_info",
    "_get_guest_memory_backing_config": "",
    "_create_guest": "context xml instance",
    "_live_migration_operation": "context instance dest block_migration migrate_data guest",
    "_resume_guest_after_snapshot": "context live_snapshot original_power_state instance guest",
}
PUBLIC = {
    "init_host": "host",
    "destroy": "context instance",
    "suspend": "context instance",
    "post_live_migration": "context instance",
    "extend_volume": "context connection_info",
    "swap_volume": "context old_connection_info new_connection_info",
}


def changes(libvirt_driver: type) -> list[str]:
    """Says how Nova's class differs from what the subclass expects."""
    source = inspect.getsource(inspect.getmodule(libvirt_driver) or libvirt_driver)
    # An override that Nova no longer calls would fail silently.
    found = [f"{name} is no longer used" for name in [*PRIVATE, "_host.get_connection"] if f"self.{name}" not in source]
    for name, parameters in (PRIVATE | PUBLIC).items():
        expected = ["self", *parameters.split()]
        method = getattr(libvirt_driver, name, None)
        if method is None:
            found.append(f"{name} is gone")
        elif list(inspect.signature(method).parameters)[: len(expected)] != expected:
            found.append(f"{name} no longer begins with the parameters {', '.join(expected)}")
    return found

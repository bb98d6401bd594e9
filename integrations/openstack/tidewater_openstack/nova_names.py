"""Checks the private names of Nova on which the compute driver relies. Nova promises nothing about them."""

import inspect

from nova.compute.manager import ComputeManager
from nova.virt.libvirt.driver import LibvirtDriver

# Each method's first parameters. The driver passes any further ones on untouched.
METHODS = {
    LibvirtDriver: {
        "_cleanup": "context instance",
        "_create_guest": "context xml instance",
        "_get_guest_memory_backing_config": "",
        "_get_volume_driver": "connection_info",
        "_live_migration_operation": "context instance dest block_migration migrate_data guest",
        "_needs_suspend_resume_for_snapshot": "live_snapshot current_power_state",
        "_resume_guest_after_snapshot": "context live_snapshot original_power_state instance guest",
        "check_can_live_migrate_source": "context instance",
        "destroy": "context instance",
        "extend_volume": "context connection_info",
        "get_volume_connector": "instance",
        "init_host": "host",
        "live_migration": "context instance dest post_method recover_method block_migration migrate_data",
        "post_live_migration": "context instance",
        "rebuild": "context instance",
        "resume": "context instance",
        "suspend": "context instance",
        "swap_volume": "context old_connection_info new_connection_info",
    },
    ComputeManager: {
        "_post_live_migration_update_host": "ctxt instance dest block_migration migrate_data source_bdms",
        "_rollback_live_migration": "context instance dest migrate_data migration_status source_bdms pre_live_migration",
    },
}
# What else the source of each class's module must have.
PHRASES = {
    LibvirtDriver: ["self._host.get_connection", "destination_xml="],
    ComputeManager: ["self._compute = compute", "post_live_migration = functools.partial(", "self.driver.rebuild(**kwargs)"],
}


def changes() -> list[str]:
    """Says how Nova differs from what the driver expects."""
    found = []
    for owner, methods in METHODS.items():
        source = inspect.getsource(inspect.getmodule(owner) or owner)
        # An override that Nova no longer calls would fail silently.
        calls = [f"self.{name}" for name in methods if name.startswith("_")]
        found += [f"{owner.__name__} no longer has `{it}`" for it in calls + PHRASES[owner] if it not in source]
        for name, parameters in methods.items():
            expected = ["self", *parameters.split()]
            method = getattr(owner, name, None)
            if method is None:
                found.append(f"{name} is gone")
            elif list(inspect.signature(method).parameters)[: len(expected)] != expected:
                found.append(f"{name} no longer begins with the parameters {', '.join(expected)}")
    return found

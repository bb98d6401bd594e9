"""Has Nova conclude a live migration during which the source's nova-compute has died.

libvirt carries such a migration on. By itself, Nova would then name the old host for good, and leave both attachments
in Cinder. So the arguments of its last step are written down, and that step is taken after the restart.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from nova import context as nova_context
from nova import exception, objects
from nova.compute import task_states
from nova.compute.manager import ComputeManager
from nova.objects.base import NovaObjectSerializer
from oslo_log import log
from oslo_serialization import jsonutils

from .client import Json
from .handovers import WATCH_SECONDS, Handovers
from .notes import Note, Notes

LOG = log.getLogger(__name__)
# Nova stores a fault for each try.
ROLLBACK_RETRY_SECONDS = 10
BOOT = Path("/proc/sys/kernel/random/boot_id")


def pack(arguments: Json) -> Json:
    """Turns Nova's objects into the contents of a note."""
    return jsonutils.loads(jsonutils.dumps(NovaObjectSerializer().serialize_entity(None, arguments)))


def unpack(context: nova_context.RequestContext, noted: Json) -> Json:
    return NovaObjectSerializer().deserialize_entity(context, noted)


def load_instance(context: nova_context.RequestContext, server: str) -> objects.Instance:
    return objects.Instance.get_by_uuid(context, server, expected_attrs=["flavor", "info_cache", "metadata"])


@contextlib.contextmanager
def unfinished(notes: Notes, server: str, arguments: Json) -> Iterator[None]:
    """Surrounds a migration."""
    notes.write(server, Note.UNFINISHED, pack(arguments | {"boot": BOOT.read_text()}))
    try:
        yield
    except Exception:
        notes.write(server, Note.UNFINISHED, None)
        raise
    # Anything else that ends the thread, such as the process's exit, leaves the note.
    notes.write(server, Note.UNFINISHED, None)


def patient(roll_back: Callable[..., None]) -> Callable[..., None]:
    """Makes a rollback outlast an outage of Cinder's API or of libvirtd. Nova would leave the server in error."""

    def insist(*args: Any, **kwargs: Any) -> None:
        while True:
            with contextlib.suppress(exception.CinderConnectionFailed, exception.HypervisorUnavailable):
                return roll_back(*args, **kwargs)
            time.sleep(ROLLBACK_RETRY_SECONDS)

    return insist


def conclude(manager: ComputeManager, handovers: Handovers, notes: Notes, server: str) -> None:
    """Waits until a migration that an earlier process began has ended, and concludes it."""
    noted = notes.read(server, Note.UNFINISHED)
    while noted and notes.read(server, Note.UNFINISHED) == noted:
        try:
            if _try_to_conclude(manager, handovers, server, noted):
                notes.strike(server, Note.UNFINISHED, noted)
        except Exception:
            LOG.exception("Cannot conclude the migration of %s", server)
        time.sleep(WATCH_SECONDS)


def _try_to_conclude(manager: ComputeManager, handovers: Handovers, server: str, noted: Json) -> bool:
    context = nova_context.get_admin_context()
    try:
        instance = load_instance(context, server)
    except exception.InstanceNotFound:
        return True
    if instance.host != manager.host:
        return True
    arguments, has_migrated = unpack(context, noted), handovers.has_migrated(server)
    # A domain that does not run may be about to be undefined, unless a crash of the host has ended it.
    if arguments.pop("boot") != BOOT.read_text():
        has_migrated = bool(has_migrated)
    # Nova clears the old task as it starts, and must be done with that.
    if has_migrated is None or instance.task_state is not None:
        return False
    instance.task_state = task_states.MIGRATING
    instance.save(expected_task_state=[None])
    if has_migrated:
        manager._post_live_migration_update_host(context, instance, **arguments)
    else:
        del arguments["block_migration"]
        manager._rollback_live_migration(context, instance, **arguments)
    return True

"""Asks Nova for the migrations that the controller has ordered, and says how they have ended.

Each step follows from the server's present state, so a bridge that has restarted at worst repeats a failed try.
"""

import time
from dataclasses import dataclass
from datetime import datetime, timedelta

from keystoneauth1 import exceptions
from oslo_log import log

from ..client import Json
from .api import DISABLED_TRAIT, OpenStack
from .survey import HOST, TASK

LOG = log.getLogger(__name__)
# For this long, a host that the scheduler has refused is not offered for that server again. It is a judgement.
REFUSAL_SECONDS = 600
# How long a migration waits for Placement to learn that its destination has been enabled. If Nova's message is lost,
# nova-compute says so itself within a minute.
ENABLING_SECONDS = 90
# After a live migration, the scheduler also counts a server on its old host until that next lists its servers, which
# by default takes up to three minutes. A refusal in that time is tried again, so that the disks' copies are kept.
SCHEDULER_LAG = timedelta(minutes=5)
RETRY_SECONDS = 20


@dataclass
class Attempt:
    """What has been done about one order."""

    ordered_at: float
    # The ids of the server's earlier migrations, from the moment at which Nova is asked.
    earlier: set[str] | None = None
    not_before: float = 0.0
    has_ended: bool = False
    error: str | None = None

    def end(self, error: str | None) -> None:
        self.has_ended, self.error = True, error


class Migrations:
    def __init__(self, api: OpenStack) -> None:
        self._api = api
        self._attempts: dict[str, Attempt] = {}
        self._refused_at: dict[tuple[str, str], float] = {}

    def advance(self, orders: dict[str, Json], closed: set[str]) -> dict[str, str | None]:
        """Takes the next step of each order, and returns those that have ended."""
        self._attempts = {key: self._attempts.get(key) or Attempt(time.monotonic()) for key in orders}
        for key, attempt in self._attempts.items():
            try:
                if not attempt.has_ended and time.monotonic() >= attempt.not_before:
                    self._step(orders[key], attempt, closed)
            except exceptions.HttpError as error:
                LOG.warning("Nova has failed a request about %s: %s", orders[key]["server"], error)
        return {key: it.error for key, it in self._attempts.items() if it.has_ended}

    def refusals(self) -> dict[str, dict[str, str]]:
        now = time.monotonic()
        self._refused_at = {key: at for key, at in self._refused_at.items() if now - at < REFUSAL_SECONDS}
        found: dict[str, dict[str, str]] = {}
        for server, host in self._refused_at:
            found.setdefault(server, {})[host] = f"was refused for {server} by Nova, whose conductor has logged why"
        return found

    def _step(self, order: Json, attempt: Attempt, closed: set[str]) -> None:
        path, to = f"servers/{order['server']}", order["to"]
        try:
            server = self._api.nova("GET", path)["server"]
        except exceptions.NotFound:
            return attempt.end("it has been deleted")
        if server[TASK]:
            if order["is_called_off"] and attempt.earlier is not None:
                for running in self._api.nova("GET", f"{path}/migrations")["migrations"]:
                    if running["dest_compute"] == to:
                        self._api.nova("DELETE", f"{path}/migrations/{running['id']}")
        elif server[HOST] == to:
            # A tenant's own resize is the tenant's to confirm.
            if server["status"] != "VERIFY_RESIZE" or self._history(order)[0]["migration_type"] != "migration":
                attempt.end(None)
            elif self._history(order)[0]["status"] == "finished":
                self._api.nova("POST", f"{path}/action", {"confirmResize": None})
        elif server[HOST] != order["from"]:
            attempt.end(f"Nova has it on {server[HOST] or 'no host'}")
        elif order["is_called_off"]:
            attempt.end("it was called off")
        elif attempt.earlier is not None:
            made = next((it for it in self._history(order) if it["uuid"] not in attempt.earlier), None)
            self._after_failure(order, attempt, server, made)
        elif to in closed:
            attempt.end(f"{to} is cordoned, and therefore disabled in Nova")
        elif time.monotonic() - attempt.ordered_at > ENABLING_SECONDS or self._is_enabled(to):
            self._begin(order, attempt, is_live=server["status"] != "SHUTOFF")

    def _is_up(self, host: str) -> bool:
        return self._api.services().get(host, {}).get("state") == "up"

    def _is_enabled(self, host: str) -> bool:
        return DISABLED_TRAIT not in self._api.providers().get(host, {}).get("traits", [])

    def _begin(self, order: Json, attempt: Attempt, is_live: bool) -> None:
        LOG.info("Asking Nova to migrate %s from %s to %s", order["server"], order["from"], order["to"])
        # The scheduler checks a host that is named.
        target = {"host": order["to"]}
        action = {"os-migrateLive": target | {"block_migration": "auto"}} if is_live else {"migrate": target}
        attempt.earlier = {it["uuid"] for it in self._history(order)}
        try:
            self._api.nova("POST", f"servers/{order['server']}/action", action)
        except exceptions.HttpError as error:
            attempt.error = f"Nova has refused: {error}"

    def _after_failure(self, order: Json, attempt: Attempt, server: Json, made: Json | None) -> None:
        if made is None:
            return attempt.end(attempt.error or "Nova has not begun it")
        # The source's nova-compute has restarted, and its driver is about to roll this back.
        if made["status"] in ("queued", "preparing"):
            return None
        # Nova fills the destination's node in once the scheduler and both hosts have agreed.
        if made["status"] == "error" and not made["dest_node"] and self._is_up(order["from"]):
            if self._has_peer_left(server, order["to"], datetime.fromisoformat(made["created_at"]) - SCHEDULER_LAG):
                attempt.earlier, attempt.error, attempt.not_before = None, None, time.monotonic() + RETRY_SECONDS
                return None
            self._refused_at[server["id"], order["to"]] = time.monotonic()
        advice = f"`openstack server event list {server['id']}` leads to the reason"
        return attempt.end(attempt.error or f"Nova has it as {made['status']}. {advice}")

    def _has_peer_left(self, server: Json, host: str, since: datetime) -> bool:
        groups = [self._api.nova("GET", f"os-server-groups/{it}")["server_group"] for it in server["server_groups"]]
        peers = {member for group in groups for member in group["members"]} - {server["id"]}
        query = {"source_compute": host, "status": "completed", "changes-since": since.isoformat()}
        departures = self._api.nova("GET", "os-migrations", query=query)["migrations"]
        return any(it["instance_uuid"] in peers for it in departures)

    def _history(self, order: Json) -> list[Json]:
        """The server's migrations, from the latest."""
        return self._api.nova("GET", "os-migrations", query={"instance_uuid": order["server"]})["migrations"]

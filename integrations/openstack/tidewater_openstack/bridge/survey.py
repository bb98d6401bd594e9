"""Describes the cloud's hosts and servers, with the rules by which Nova's scheduler will judge a migration."""

import hashlib
import json
import time
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from oslo_utils import units

from ..client import Json
from .api import REASON, OpenStack

HOST, TASK = "OS-EXT-SRV-ATTR:host", "OS-EXT-STS:task_state"
# Each listing repeats the changes of this period, which allows for slow transactions and for skew between clocks.
OVERLAP = timedelta(seconds=60)
# A deleted server may be archived, and is then missing from the changes. So all are listed again after such a gap.
GAP_SECONDS_MAX = 600
MOVABLE = ("ACTIVE", "PAUSED", "SHUTOFF")
# The tasks during which the scheduler chooses a server's host.
SCHEDULED = ("scheduling", "migrating", "resize_prep", "unshelving", "rebuilding")
# Nova's conductor waits this long for that choice, by default. It is `long_rpc_timeout`.
CHOICE_SECONDS_MAX = 1800


class Survey:
    """Keeps the servers between two surveys, because a large cloud takes minutes to list them all."""

    def __init__(self, api: OpenStack) -> None:
        self._api = api
        self._servers: dict[str, Json] = {}
        self._latest_change = ""
        self._listed_at = time.monotonic()
        # For each disabled host, the servers for which the scheduler may have chosen it before, and may yet claim it.
        self._undecided: dict[str, set[str]] = {}
        # Since when each server has been seen with one of those tasks, or in its build.
        self._scheduled_at: dict[str, float] = {}

    def take(self, closed: set[str], refusals: dict[str, dict[str, str]]) -> dict[str, Json]:
        """The report on each host."""
        # The order matters. A host that is reported as disabled can only get servers that were sent to it before.
        services, providers = self._api.services(), self._api.providers()
        disabled = {host for host in providers if services.get(host, {}).get("status") == "disabled"}
        if disabled - self._undecided.keys() or any(self._undecided.values()):
            waiting = self._awaiting_hosts(providers)
            self._undecided = {host: self._undecided.get(host, waiting) & waiting for host in disabled}
        self._undecided = {host: self._undecided[host] for host in disabled}
        for host in disabled:
            providers[host]["consumers"] = [*self._api.consumers(providers[host]), *self._undecided[host]]
        self._list_servers(disabled & closed)
        return describe(services, providers, self._servers, self._api.groups(), closed, refusals)

    def _awaiting_hosts(self, providers: dict[str, Json]) -> set[str]:
        """The servers for which the scheduler may yet claim another host than their own."""
        self._list_servers()
        hosts = {it["id"]: host for host, it in providers.items()}
        recent = [key for key, at in self._scheduled_at.items() if self._listed_at - at < CHOICE_SECONDS_MAX]

        def lacks_claim(key: str) -> bool:
            return {hosts[it] for it in self._api.claims(key) & hosts.keys()} <= {self._servers[key].get(HOST)}

        return {key for key in recent if _has_alternates(self._servers[key]) or lacks_claim(key)}

    def _list_servers(self, hosts: Iterable[str] = ()) -> None:
        """The servers of `hosts` are listed in full, so that no clock decides whether such a host is safe."""
        since, servers = None, {}
        began = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        if self._latest_change and time.monotonic() - self._listed_at < GAP_SECONDS_MAX:
            since, servers = (datetime.fromisoformat(self._latest_change) - OVERLAP).isoformat(), self._servers
        servers = servers | {it["id"]: it for it in self._api.servers(since)}
        # A new server is missing from the changes until its first host has begun to build it.
        servers |= {it["id"]: it for it in self._api.builds()}
        servers |= {it["id"]: it for host in hosts for it in self._api.servers_on(host)}
        latest = max([self._latest_change, *(it.get("updated", "") for it in servers.values())])
        # A time from a clock that ran ahead would hide every change until then.
        self._latest_change = min(latest, began)
        present = {key: it for key, it in servers.items() if it["status"] != "DELETED"}
        self._servers = {key: it for key, it in present.items() if it.get(HOST) or _is_busy(it)}
        self._listed_at = time.monotonic()
        scheduled = [key for key, it in self._servers.items() if it.get(TASK) in SCHEDULED or _has_alternates(it)]
        self._scheduled_at = {key: self._scheduled_at.get(key, self._listed_at) for key in scheduled}


def _has_alternates(server: Json) -> bool:
    """Whether a failure would send the server to another host that the scheduler has chosen. Nova does not check that
    such a host is still enabled."""
    return server["status"] == "BUILD" or server.get(TASK) == "resize_prep"


def _is_busy(server: Json) -> bool:
    # A build has no task for a moment between two hosts.
    return bool(server.get(TASK)) or server["status"] == "BUILD"


def describe(
    services: dict[str, Json],
    providers: dict[str, Json],
    servers: dict[str, Json],
    groups: list[Json],
    closed: set[str],
    refusals: dict[str, dict[str, str]],
) -> dict[str, Json]:
    """`refusals` has, for some servers, the hosts that the scheduler has lately turned down."""
    described = {key: _server(it, refusals.get(key, {})) for key, it in servers.items()}
    places = {key: it[HOST] for key, it in servers.items() if it.get(HOST)}
    for group in groups:
        _apply_group(group, {it: places[it] for it in group["members"] if it in places}, described)
    asked = {need for server in servers.values() for need in _prerequisites(server)}
    hosts = {name: _host(it, providers.get(name, {}), asked, name in closed) for name, it in services.items()}
    # Nova names a server's new host only once it has arrived, but that host must stay on until then too.
    claims = [(key, host) for host, it in providers.items() for key in it.get("consumers", [])]
    arrivals = [(key, host) for key, host in claims if key in servers and _is_busy(servers[key])]
    for key, host in [*places.items(), *arrivals]:
        if host in hosts:
            hosts[host]["servers"][key] = described[key]
    return {name: host | {"digest": f"{_hash(host):x}"} for name, host in hosts.items()}


def _host(service: Json, provider: Json, asked: set[tuple[str, str]], is_closed: bool) -> Json:
    def free(resource: str) -> int:
        amounts = provider.get("resources", {}).get(resource)
        return max(0, amounts["capacity"] - amounts["used"]) if amounts else 0

    def meets(kind: str, name: str) -> bool:
        if kind == "zone":
            return service.get("zone") == name
        return "traits" not in provider or (name in provider["traits"]) == (kind == "required")

    disabler = "Tidewater" if service.get("disabled_reason") == REASON else "Operator"
    return {
        # Of a host whose cell is down, Nova gives only the name.
        "is_up": service.get("state") == "up",
        "heartbeat": service.get("updated_at") if is_closed else None,
        "disabled_by": disabler if service["status"] == "disabled" else None,
        "free_memory_bytes": free("MEMORY_MB") * units.Mi,
        "free_vcpus": free("VCPU") + free("PCPU"),
        "unmet": sorted(_hash(need) for need in asked if not meets(*need)),
        "servers": {},
    }


def _server(server: Json, refusals: dict[str, str]) -> Json:
    status, task = server["status"], server[TASK]
    is_running = server["OS-EXT-STS:power_state"] == 1 or status in ("ACTIVE", "BUILD")
    words = {"zone": "the availability zone", "required": "the trait", "forbidden": "the absence of the trait"}
    return {
        "state": "Paused" if status == "PAUSED" else "Running" if is_running else "ShutOff",
        "task": task,
        "memory_bytes": server["flavor"]["ram"] * units.Mi,
        "vcpus": server["flavor"]["vcpus"],
        "tie": None if task or status in MOVABLE else f"it is {status} in Nova. Make it active or shut it off",
        "prerequisites": {_hash((kind, name)): f"{words[kind]} {name}" for kind, name in _prerequisites(server)},
        "barred": dict(refusals),
        "group": None,
        "peers": {},
    }


def _prerequisites(server: Json) -> list[tuple[str, str]]:
    specs = server["flavor"].get("extra_specs", {}).items()
    traits = [(kind, key.removeprefix("trait:")) for key, kind in specs if key.startswith("trait:")]
    zone = server.get("pinned_availability_zone")
    return [it for it in traits if it[0] in ("required", "forbidden")] + ([("zone", zone)] if zone else [])


def _apply_group(group: Json, places: dict[str, str], described: dict[str, Json]) -> None:
    """Adds a server group's policy to its members, which are at these `places`. A soft policy rules nothing out."""
    limit = int(group["rules"].get("max_server_per_host", 1))
    for member in places:
        server, peers = described[member], {key: host for key, host in places.items() if key != member}
        if group["policy"] == "affinity" and peers:
            server["tie"] = f"Nova keeps it beside the other members of the server group {group['id']}. Shelve them"
        elif group["policy"] == "anti-affinity" and limit == 1:
            server |= {"group": group["id"], "peers": peers}
        elif group["policy"] == "anti-affinity":
            hosts = list(peers.values())
            full = [it for it in hosts if hosts.count(it) >= limit]
            server["barred"] |= dict.fromkeys(full, f"has {limit} members of the server group {group['id']}")


def _hash(value: object) -> int:
    return int.from_bytes(hashlib.blake2b(json.dumps(value, sort_keys=True).encode(), digest_size=8).digest())

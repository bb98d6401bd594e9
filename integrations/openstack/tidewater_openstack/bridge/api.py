"""The calls to Nova and Placement."""

import contextlib
from collections.abc import Iterator
from typing import Any

from keystoneauth1 import exceptions
from keystoneauth1.adapter import Adapter

from ..client import Json

# The first that shows the zone to which a server is pinned.
NOVA_VERSION = "2.96"
PLACEMENT_VERSION = "1.36"
# By this reason the bridge knows the hosts that it may enable again.
REASON = "Tidewater has closed this host"
DISABLED_TRAIT = "COMPUTE_STATUS_DISABLED"


class OpenStack:
    """Each method may raise keystoneauth's `ClientException`."""

    def __init__(self, nova: Adapter, placement: Adapter) -> None:
        self._nova, self._placement = nova, placement

    def nova(self, method: str, path: str, body: Json | None = None, query: Json | None = None) -> Any:
        reply = self._nova.request(path, method, json=body, params=query, microversion=NOVA_VERSION, raise_exc=False)
        if not reply.ok:
            # keystoneauth does not know the form of Nova's errors, and would drop the reason.
            error = exceptions.from_response(reply, method, path)
            with contextlib.suppress(ValueError, LookupError, TypeError, AttributeError):
                (fault,) = reply.json().values()
                error.args = (fault["message"],)
            raise error
        return reply.json() if reply.content else None

    def services(self, host: str | None = None) -> dict[str, Json]:
        """The nova-compute of each host, or of one."""
        listed = self.nova("GET", "os-services", query={"binary": "nova-compute", "host": host})["services"]
        return {it["host"]: it for it in listed}

    def servers(self, changed_since: str | None) -> Iterator[Json]:
        """All servers, or those that have changed or been deleted since a time."""
        return self._pages("servers/detail", "servers", {"all_tenants": 1, "changes-since": changed_since})

    def servers_on(self, host: str) -> Iterator[Json]:
        return self._pages("servers/detail", "servers", {"all_tenants": 1, "host": host})

    def builds(self) -> Iterator[Json]:
        return self._pages("servers/detail", "servers", {"all_tenants": 1, "status": "BUILD"})

    def groups(self) -> list[Json]:
        found: list[Json] = []
        while page := self.nova("GET", f"os-server-groups?all_projects=1&offset={len(found)}")["server_groups"]:
            found += page
        return found

    def providers(self) -> dict[str, Json]:
        """Each host's `id` in Placement and, if it has any memory left, its `resources` and `traits`."""
        reply = self._placement.get("allocation_candidates?resources=MEMORY_MB:1", microversion=PLACEMENT_VERSION)
        summaries = reply.json()["provider_summaries"]
        nodes = self._pages("os-hypervisors/detail", "hypervisors", {})
        return {it["service"]["host"]: summaries.get(it["id"], {}) | {"id": it["id"]} for it in nodes}

    def consumers(self, provider: Json) -> list[str]:
        """The ids for which a host has set anything aside. The scheduler does that as it chooses the host."""
        path = f"resource_providers/{provider['id']}/allocations"
        try:
            return list(self._placement.get(path, microversion=PLACEMENT_VERSION).json()["allocations"])
        except exceptions.NotFound:
            return []

    def claims(self, server: str) -> set[str]:
        """The ids of the providers that have set anything aside for a server."""
        return set(self._placement.get(f"allocations/{server}", microversion=PLACEMENT_VERSION).json()["allocations"])

    def close_only(self, closed: set[str]) -> None:
        """Disables the `closed` hosts, and enables any other that the bridge has disabled."""

        def change(host: str, service: Json) -> Json | None:
            if host in closed and service.get("status") == "enabled":
                return {"status": "disabled", "disabled_reason": REASON}
            return {"status": "enabled"} if host not in closed and service.get("disabled_reason") == REASON else None

        for host in [host for host, service in self.services().items() if change(host, service)]:
            # Each change waits for its nova-compute, and an operator may have disabled this host meanwhile.
            service = self.services(host).get(host, {})
            if body := change(host, service):
                self.nova("PUT", f"os-services/{service['id']}", body)

    def _pages(self, path: str, key: str, query: Json) -> Iterator[Json]:
        while True:
            page = self.nova("GET", path, query=query)
            yield from page[key]
            if not page.get(f"{key}_links"):
                return
            query = query | {"marker": page[key][-1]["id"]}

"""The bridge's configuration, and its loop."""

import sys
import time

from keystoneauth1 import exceptions, loading
from oslo_config import cfg
from oslo_log import log

from ..client import Client, Json, TidewaterError
from .api import OpenStack
from .migrations import Migrations
from .survey import Survey

LOG = log.getLogger(__name__)
OPTIONS = [
    cfg.ListOpt("controllers", default=[], help="The NAME:PORT of each of Tidewater's controllers."),
    cfg.StrOpt("tls", default="/etc/tidewater/bridge-tls", help="The directory of a `bridge` certificate."),
]
REPORT_SECONDS = 1.0
# How often Nova is surveyed while the orders stay the same and have no migration.
IDLE_SURVEY_SECONDS = 5.0
# With 200 servers on each, this many hosts take half of what a controller accepts in one report.
HOSTS_PER_REPORT = 50


class Bridge:
    def __init__(self, client: Client, api: OpenStack) -> None:
        self._client, self._api = client, api
        self._survey, self._migrations = Survey(api), Migrations(api)
        self._orders: Json | None = None
        self._hosts: dict[str, Json] = {}
        self._ended: dict[str, str | None] = {}
        self._survey_due = 0.0
        self._surveyed_after: Json | None = None

    def step(self) -> None:
        """Follows the latest orders, and reports. No report is made while Nova cannot be asked."""
        # Orders are used once, so none is followed that an outage has made old.
        orders, self._orders = self._orders or self._report({}, is_complete=False), None
        began, closed = time.monotonic(), set(orders["closed"])
        if orders["migrations"] or orders.get("is_survey_due") or began >= self._survey_due:
            self._api.close_only(closed)
            ended = self._migrations.advance(orders["migrations"], closed)
            self._hosts, self._ended = self._survey.take(closed, self._migrations.refusals()), ended
            self._surveyed_after = orders.get("stamp")
            # A large cloud's API gets as much rest as work.
            self._survey_due = began + max(IDLE_SURVEY_SECONDS, 2 * (time.monotonic() - began))
        self._orders = self._report_changes(orders["digests"])
        if set(self._orders["closed"]) != closed:
            self._survey_due = 0.0

    def _report_changes(self, known: dict[str, str]) -> Json:
        names = known.keys() | self._hosts.keys()
        changed = [it for it in names if known.get(it) != self._hosts.get(it, {}).get("digest")]
        while True:
            batch, changed = changed[:HOSTS_PER_REPORT], changed[HOSTS_PER_REPORT:]
            orders = self._report({it: self._hosts.get(it) for it in batch}, is_complete=not changed)
            if not changed:
                return orders

    def _report(self, hosts: Json, is_complete: bool) -> Json:
        total = len(self._hosts) if is_complete else None
        report = {"hosts": hosts, "hosts_in_all": total, "ended": self._ended, "surveyed_after": self._surveyed_after}
        return self._client.call("POST", "bridge/report", report, patience=0, is_idempotent=True)


def _connect(conf: cfg.ConfigOpts) -> Bridge:
    conf.register_opts(OPTIONS, group="tidewater")
    loading.register_auth_conf_options(conf, "openstack")
    loading.register_session_conf_options(conf, "openstack")
    loading.register_adapter_conf_options(conf, "openstack", include_deprecated=False)
    conf.set_default("timeout", 120, group="openstack")
    auth = loading.load_auth_from_conf_options(conf, "openstack")
    if auth is None:
        raise TidewaterError("the configuration has no auth_type in its section [openstack]")
    session = loading.load_session_from_conf_options(conf, "openstack", auth=auth)
    nova, placement = (
        loading.load_adapter_from_conf_options(conf, "openstack", session=session, service_type=kind)
        for kind in ("compute", "placement")
    )
    return Bridge(Client(conf.tidewater.controllers, conf.tidewater.tls, "bridge"), OpenStack(nova, placement))


def main() -> None:
    conf = cfg.ConfigOpts()
    log.register_options(conf)
    try:
        conf(project="tidewater", prog="tidewater-bridge", default_config_files=[])
        log.setup(conf, "tidewater-bridge")
        bridge = _connect(conf)
    except (cfg.Error, exceptions.ClientException, OSError, TidewaterError) as error:
        sys.exit(f"tidewater-bridge: {error}")
    while True:
        try:
            bridge.step()
        except TidewaterError as error:
            LOG.warning("Cannot report to Tidewater: %s", error)
        except exceptions.ClientException as error:
            LOG.warning("Cannot ask OpenStack: %s", error)
        except Exception:
            LOG.exception("Cannot follow the orders")
        time.sleep(REPORT_SECONDS)

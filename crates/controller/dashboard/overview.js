// What an operator looks at first: totals, alerts and lag.

import { UNSERVED } from "./disks.js";
import { badge, bar, diskLink, el, empty, heading, hostLink, picked, prose, show, table } from "./dom.js";
import { get } from "./feeds.js";
import { duration, number, secondsBetween, size } from "./format.js";

const ALERTS_PER_KIND = 3;
const LAG_ALERT_SECONDS = 5;
const LAG_SCALE_SECONDS = 8;
const DATA_AT_RISK = /^copy_|standby_lost|standby_reseeding|disk_waiting/;

export async function refreshStatus() {
  const status = await get("status");
  const figure = (label, value, tone = "") => el("div", el("dt", label), el(`dd.${tone}`, value));
  show(
    "status",
    figure("Hosts up", `${number(status.hosts_up)} of ${number(status.hosts)}`, status.hosts_up + (status.hosts_off ?? 0) < status.hosts ? "bad" : ""),
    figure("Disks", number(status.disks)),
    status.unserved_disks > 0 && figure("Unserved disks", el("a.bad", { href: UNSERVED }, number(status.unserved_disks))),
    figure("Moves under way", number(status.moves)),
    figure("Standbys", number(status.standbys)),
    figure("Alerts", number(status.alerts), status.alerts ? "bad" : ""),
  );
  document.title = status.alerts ? `(${status.alerts}) Tidewater` : "Tidewater";
}

/** A few of each kind, so that a flood of one hides no other. */
export async function refreshAlerts() {
  const isRelevant = (alert) => (picked("open") ? alert.disk === picked("open") : !picked("host") || alert.host === picked("host"));
  const kinds = Map.groupBy((await get("alerts")).filter(isRelevant), (alert) => alert.kind);
  const rows = [...kinds].map(([kind, alerts]) => {
    const label = () => el("td", badge(kind, DATA_AT_RISK.test(kind) ? "bad" : "warn"));
    const row = (text, since, { disk, host } = {}) =>
      el("tr", label(), el("td.name", disk && diskLink(disk)), el("td.name", host && hostLink(host)), el("td.text", prose(text)), el("td.number.muted", since));
    const more = alerts.length - ALERTS_PER_KIND;
    return [
      alerts.slice(0, ALERTS_PER_KIND).map((alert) => row(alert.message, `for ${duration(secondsBetween(alert.since))}`, alert)),
      more > 0 && row(`And ${number(more)} more, which \`tidewater alerts\` lists.`),
    ];
  });
  show("alerts", rows.length > 0 && [heading("Alerts"), el("table", el("tbody", rows))]);
}

export async function refreshStandbys() {
  const { current, behind, seeding, worst } = await get("standbys");
  // Ranked by whole seconds, so that healthy standbys don't trade places at every update.
  const rank = ({ standby }) => (standby.state === "seeding" ? -1 : Math.floor(standby.lag_seconds));
  worst.sort((one, other) => rank(other) - rank(one) || one.disk.localeCompare(other.disk));
  const limit = { x: `${(100 * LAG_ALERT_SECONDS) / LAG_SCALE_SECONDS}%`, width: 1.5, y: "-50%", height: "200%" };
  const row = ({ disk, standby }) => {
    const tone = standby.lag_seconds > LAG_ALERT_SECONDS ? "bad" : standby.state === "behind" ? "warn" : "good";
    const isSeeding = standby.state === "seeding";
    return el(
      "tr",
      el("td.name", diskLink(disk)),
      el("td.name.muted", { title: standby.error ?? "" }, standby.host, standby.mode === "sync" && " (sync)"),
      el("td.grow", isSeeding ? `seeding, ${size(standby.bytes_remaining)} to go` : bar(standby.lag_seconds / LAG_SCALE_SECONDS, tone, el("rect.limit", limit))),
      el("td.number", !isSeeding && (standby.lag_is_known ? duration(standby.lag_seconds) : "unknown")),
      el("td", { title: standby.promotion_obstacle ?? "" }, standby.can_promote ? badge("yes", "good") : badge("no", "warn")),
    );
  };
  show(
    "standbys",
    heading("Standby lag", worst.length > 0 && `${number(current)} current · ${number(behind)} behind · ${number(seeding)} seeding`),
    worst.length
      ? table(["Worst first", "Kept on", `The mark is ${LAG_ALERT_SECONDS} s`, ">Lag", "Promotable"], worst.map(row))
      : empty("No disk has a standby. Give one a standby with `tidewater standby add DISK`."),
  );
}

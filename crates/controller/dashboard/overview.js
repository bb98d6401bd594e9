// What an operator looks at first: totals, alerts, evacuations and lag.

import { badge, bar, el, empty, heading, prose, show, table } from "./dom.js";
import { get } from "./feeds.js";
import { count, duration, number, secondsBetween, size } from "./format.js";

const ALERTS_PER_KIND = 3;
const BLOCKED_SHOWN = 3;
const HOSTS_NAMED = 4;
const ENDED_SHOWN_SECONDS = 3600;
const EVACUATIONS_SHOWN = 10;
const LAG_ALERT_SECONDS = 5;
const LAG_SCALE_SECONDS = 8;
const DATA_AT_RISK = /^copy_|standby_lost|standby_reseeding|disk_waiting/;

export async function refreshStatus() {
  const status = await get("status");
  const figure = (label, value, tone = "") => el("div", el("dt", label), el(`dd.${tone}`, value));
  show(
    "status",
    figure("Hosts up", `${number(status.hosts_up)} of ${number(status.hosts)}`, status.hosts_up < status.hosts ? "bad" : ""),
    figure("Disks", number(status.disks)),
    figure("Moves under way", number(status.moves)),
    figure("Standbys", number(status.standbys)),
    figure("Alerts", number(status.alerts), status.alerts ? "bad" : ""),
  );
  document.title = status.alerts ? `(${status.alerts}) Tidewater` : "Tidewater";
}

/** A few of each kind, so that a flood of one hides no other. */
export async function refreshAlerts() {
  const kinds = Map.groupBy(await get("alerts"), (alert) => alert.kind);
  const rows = [...kinds].map(([kind, alerts]) => {
    const label = () => el("td", badge(kind, DATA_AT_RISK.test(kind) ? "bad" : "warn"));
    const row = (text, since) => el("tr", label(), el("td.text", prose(text)), el("td.number.muted", since));
    const more = alerts.length - ALERTS_PER_KIND;
    return [
      alerts.slice(0, ALERTS_PER_KIND).map((alert) => row(alert.message, `for ${duration(secondsBetween(alert.since))}`)),
      more > 0 && row(`And ${number(more)} more, which \`tidewater alerts\` lists.`),
    ];
  });
  show("alerts", rows.length > 0 && [heading("Alerts"), el("table", el("tbody", rows))]);
}

export async function refreshEvacuations() {
  const recent = (await get("evacuations")).filter((evacuation) => !evacuation.ended_at || secondsBetween(evacuation.ended_at) < ENDED_SHOWN_SECONDS);
  const shown = recent.reverse().sort((one, other) => !!one.ended_at - !!other.ended_at).slice(0, EVACUATIONS_SHOWN);
  show("evacuations", shown.length > 0 && [heading("Evacuations"), shown.map(evacuationCard)]);
}

function evacuationCard(evacuation) {
  const tone = { preparing: "accent", prepared: "good", running: "accent", paused: "warn", completed: "good", failed: "bad" }[evacuation.state];
  const unnamed = evacuation.hosts.length - HOSTS_NAMED;
  const hosts = evacuation.hosts.slice(0, HOSTS_NAMED).join(", ") + (unnamed > 0 ? ` and ${number(unnamed)} more` : "");
  const left = `${count(evacuation.disks_left, "disk")}, ${count(evacuation.standbys_left, "standby")} and ${size(evacuation.bytes_remaining)} to go`;
  const estimate = evacuation.seconds_left === null ? "time left unknown" : `about ${duration(evacuation.seconds_left)} ${evacuation.is_preparing ? "if started now" : "left"}`;
  const moreBlocked = evacuation.blocked.length - BLOCKED_SHOWN;
  return el(
    "div.evacuation",
    el(
      "div.line",
      el("strong", { title: evacuation.id }, hosts),
      badge(evacuation.state, tone),
      el("span.muted", `${size(evacuation.bytes_sent)} sent`, !evacuation.ended_at && ` · ${left}`),
      el("strong.end", evacuation.ended_at ? `took ${duration(secondsBetween(evacuation.started_at, evacuation.ended_at))}` : estimate),
    ),
    !evacuation.ended_at && bar(evacuation.bytes_sent / (evacuation.bytes_sent + evacuation.bytes_remaining), tone),
    evacuation.error && el("p.bad", prose(evacuation.error)),
    evacuation.blocked.slice(0, BLOCKED_SHOWN).map(({ disk, reason }) => el("p.warn", `${disk}: `, prose(reason))),
    moreBlocked > 0 && el("p.warn", prose(`And ${number(moreBlocked)} more, which \`tidewater evacuation show ${evacuation.id}\` lists.`)),
  );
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
      el("td.name", { title: disk }, disk),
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

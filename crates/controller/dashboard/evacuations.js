// Evacuations. Their own page lists those that have ended too. Other pages show only one that has just ended.

import { button } from "./actions.js";
import { badge, bar, el, empty, heading, hostLink, page, picked, prose, separated, show } from "./dom.js";
import { get } from "./feeds.js";
import { bottleneck, count, duration, moment, number, secondsBetween, size } from "./format.js";

const BLOCKED_SHOWN = 3;
const HOSTS_NAMED = 4;
const JUST_ENDED_SECONDS = 300;
const SHOWN_ON_OWN_PAGE = 50;
const SHOWN_ELSEWHERE = 5;
const TONES = { preparing: "accent", prepared: "good", running: "accent", paused: "warn", completed: "good", failed: "bad" };

export async function refreshEvacuations() {
  const all = (await get("evacuations")).filter(({ hosts }) => !picked("host") || hosts.includes(picked("host")));
  const newestFirst = (field) => (one, other) => secondsBetween(one[field], other[field]);
  const active = all.filter(({ ended_at }) => !ended_at).sort(newestFirst("started_at"));
  const ended = all.filter(({ ended_at }) => ended_at).sort(newestFirst("ended_at"));
  const isOwnPage = page() === "evacuations";
  const justEnded = ended.slice(0, 1).filter(({ ended_at }) => secondsBetween(ended_at) < JUST_ENDED_SECONDS);
  const shown = isOwnPage ? [...active, ...ended.slice(0, SHOWN_ON_OWN_PAGE)] : [...active, ...justEnded].slice(0, SHOWN_ELSEWHERE);
  const more = !isOwnPage && all.length > shown.length && el("a", { href: "#page=evacuations" }, `All ${number(all.length)}`);
  const none = empty("There has been no evacuation. Start one from a host's page, from a rack's row under Capacity, or with `tidewater evacuate`.");
  show("evacuations", (shown.length > 0 || isOwnPage) && [heading("Evacuations", more), shown.length ? shown.map(card) : none]);
}

function card(evacuation) {
  const { id, state, hosts, ended_at } = evacuation;
  const unnamed = hosts.length - HOSTS_NAMED;
  const purpose = evacuation.vm ? `${evacuation.vm} to ` : evacuation.drive ? `${evacuation.drive} of ` : evacuation.returns && "back to ";
  const title = el("strong", { title: id }, purpose, separated(hosts.slice(0, HOSTS_NAMED).map(hostLink)), unnamed > 0 && ` and ${number(unnamed)} more`);
  const vms = evacuation.vms_left?.length ? `${count(evacuation.vms_left.length, "VM")}, ` : "";
  const left = `${vms}${count(evacuation.disks_left, "disk")}, ${count(evacuation.standbys_left, "standby")} and ${evacuation.is_unheard ? "at most " : ""}${size(evacuation.bytes_remaining)} to go`;
  const seeded = evacuation.bytes_seeded ? `, ${size(evacuation.bytes_seeded)} in new standbys` : "";
  const done = evacuation.bytes_sent + (evacuation.bytes_seeded ?? 0);
  const estimate = evacuation.seconds_left === null ? "time left unknown" : `about ${duration(evacuation.seconds_left)} ${evacuation.is_preparing ? "if started now" : "left"}`;
  const moreBlocked = evacuation.blocked.length - BLOCKED_SHOWN;
  const control = (label) => button(label, label.toLowerCase(), id, title.textContent);
  return el(
    "div.evacuation",
    el(
      "div.line",
      title,
      badge(state, TONES[state]),
      el("span.muted", `started ${moment(evacuation.started_at)} · ${evacuation.is_unheard ? "at least " : ""}${size(evacuation.bytes_sent)} sent${seeded}`, !ended_at && ` · ${left}`),
      el("strong.end", ended_at ? `took ${duration(secondsBetween(evacuation.started_at, ended_at))}` : estimate),
      !ended_at && [evacuation.is_preparing && control("Start"), control(state === "paused" ? "Resume" : "Pause"), control("Cancel")],
    ),
    !ended_at && bar(done / (done + evacuation.bytes_remaining), TONES[state]),
    evacuation.limited_by?.length > 0 && el("p.muted", `Limited by: ${evacuation.limited_by.map(bottleneck).join("; ")}`),
    state === "paused" && el("p.muted", "No more moves start. Those that have begun still finish."),
    ["cancelled", "failed"].includes(state) && "disks_moved" in evacuation && el("p.muted", `${count(evacuation.disks_moved, "disk")} had moved.`),
    evacuation.error && el("p.bad", prose(evacuation.error)),
    evacuation.blocked.slice(0, BLOCKED_SHOWN).map(({ disk, reason }) => el("p.warn", `${disk}: `, prose(reason))),
    moreBlocked > 0 && el("p.warn", prose(`And ${number(moreBlocked)} more, which \`tidewater evacuation show ${id}\` lists.`)),
  );
}

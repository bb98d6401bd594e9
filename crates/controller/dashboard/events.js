// The newest events of the cluster, or of the host or the disk whose page is shown.

import { badge, diskLink, el, empty, heading, hostLink, pager, picked, prose, searched, show, table } from "./dom.js";
import { get } from "./feeds.js";
import { moment } from "./format.js";

const EVENTS_SHOWN = 100;
const TONES = { firing: "bad", down: "bad", failed: "bad", aborted: "warn", cancelled: "warn", completed: "good", resolved: "good", up: "good" };

export async function refreshEvents() {
  const events = await get("events/recent", { disk: picked("open"), host: picked("host"), ...searched(), before: picked("events-before") });
  show(
    "events",
    heading("Events", pager("events-before", events[EVENTS_SHOWN - 1]?.at)),
    events.length ? table(["Time", "Event", "Disk", "Host", ""], events.slice(0, EVENTS_SHOWN).map(row)) : empty("No event matches."),
  );
}

const row = (event) =>
  el(
    "tr",
    el("td.muted", moment(event.at)),
    el("td", badge(`${event.kind} ${event.state}`, TONES[event.state])),
    el("td.name", event.disk && diskLink(event.disk)),
    el("td.name", event.host && hostLink(event.host)),
    el("td.text", { title: event.by ? event.message : "" }, event.by ? `by ${event.by}: ${order(event.message)}` : prose(event.message)),
  );

const VERBS = { POST: "", PUT: "set ", DELETE: "delete " };

/** The request of an order in words, such as `evacuations (hosts: ash), as 4f`. A body that was cut short stays as it is. */
function order(message) {
  const [, method, target, body, result] = message.match(/^(POST|PUT|DELETE) \/v1\/(\S+?)(?: (\{.*\}))?(, as \S+)?$/s) ?? [];
  const fields = (object) =>
    Object.entries(object).flatMap(([name, value]) => {
      const [label, text] = [name.replaceAll("_", " "), [value].flat().map((it) => (it?.constructor === Object ? JSON.stringify(it) : it)).join(", ")];
      return value?.constructor === Object ? fields(value) : value === true ? label : value !== false && text ? `${label}: ${text}` : [];
    });
  try {
    return `${VERBS[method]}${target.replace(/[/?&]/g, " ")}${body ? ` (${fields(JSON.parse(body)).join("; ")})` : ""}${result ?? ""}`;
  } catch {
    return message;
  }
}

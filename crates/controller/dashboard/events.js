// The newest events of the cluster, or of the host or the disk whose page is shown.

import { badge, diskLink, el, empty, heading, hostLink, pager, picked, prose, show, table } from "./dom.js";
import { get } from "./feeds.js";
import { moment } from "./format.js";

const EVENTS_SHOWN = 100;
const TONES = { firing: "bad", down: "bad", failed: "bad", aborted: "warn", cancelled: "warn", completed: "good", resolved: "good", up: "good" };

export async function refreshEvents() {
  const events = await get("events/recent", { disk: picked("open"), host: picked("host"), prefix: picked("disk"), before: picked("events-before") });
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
    el("td.text", event.by ? `by ${event.by}: ${event.message}` : prose(event.message)),
  );

// One page of disks. The controller does the filtering.

import { badge, el, empty, heading, picked, show, table } from "./dom.js";
import { get } from "./feeds.js";
import { rate, size } from "./format.js";

const DISKS_SHOWN = 50;

export async function refreshDisks() {
  const filter = { prefix: picked("disk"), host: picked("host") };
  const { items, next } = await get("disks", { ...filter, limit: DISKS_SHOWN });
  const nothing = filter.prefix || filter.host ? "No disk matches." : "There are no disks yet. Make one with `tidewater disk create`.";
  show(
    "disks",
    heading("Disks", next && `The first ${DISKS_SHOWN}. Type a name or pick a host to find others.`),
    items.length ? table(["Name", "Owner", "State", "Standby", "Promotable", ">Size", ">Allocated", ">Writing", "Attach at"], items.map(row)) : empty(nothing),
  );
}

function row(disk) {
  const problems = disk.copies.filter((copy) => copy.problem).map((copy) => `${copy.host}: ${copy.problem}`);
  const waits = disk.waiting ? [`It waits, because ${disk.waiting.reason}. To end the wait, run: ${disk.waiting.command}`] : [];
  const state = !disk.serving ? badge("not serving", "bad") : disk.moving ? badge("moving", "accent") : badge("serving");
  return el(
    "tr",
    el("td.name", { title: disk.name }, disk.name),
    el("td.name", disk.owner),
    el("td", { title: [...waits, ...problems].join("\n") }, state, waits.length > 0 && badge("waiting", "bad"), problems.length > 0 && badge("has a problem", "bad")),
    el("td.name", disk.standby ? `${disk.standby.host}, ${disk.standby.state}` : el("span.muted", "none")),
    el("td.text", disk.standby && (disk.standby.can_promote ? "yes" : `no: ${disk.standby.promotion_obstacle}`)),
    el("td.number", size(disk.size_bytes)),
    el("td.number", size(disk.allocated_bytes)),
    el("td.number", rate(disk.write_bytes_per_second)),
    el("td", el("code", disk.attach_uri)),
  );
}

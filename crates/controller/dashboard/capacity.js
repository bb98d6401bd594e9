// The space of the fleet, of each rack and of the fullest hosts.

import { button } from "./actions.js";
import { bar, el, empty, fact, heading, hostLink, show, table } from "./dom.js";
import { number, size } from "./format.js";
import { fetchRacks, hostState } from "./hosts.js";

const FULLEST_SHOWN = 15;
/** The share that is used when `host_space_low` fires. */
const LOW_SHARE = 0.9;
const FILLING_SHARE = 0.75;

const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
const usedShare = (items) => 1 - sum(items, "free_bytes") / sum(items, "capacity_bytes") || 0;

/** The cells "Used", "Free" and "Size" of some hosts or drives together. */
export function spaceCells(items) {
  const share = usedShare(items);
  const tone = share > LOW_SHARE ? "bad" : share > FILLING_SHARE ? "warn" : "accent";
  const figure = (field) => el("td.number", sum(items, "capacity_bytes") ? size(sum(items, field)) : "unknown");
  return [el("td.gauge", { title: `${Math.round(100 * share)}%` }, bar(share, tone)), figure("free_bytes"), figure("capacity_bytes")];
}

export async function refreshCapacity() {
  const racks = await fetchRacks();
  const hosts = racks.flatMap(([, members]) => members);
  if (!hosts.length) return show("capacity", heading("Capacity"), empty("No host has joined yet."));
  const holdings = (members) => ["vms", "disks", "standbys"].map((field) => el("td.number", number(sum(members, field))));
  const rackRow = ([name, members]) =>
    el(
      "tr",
      el("td.name", name),
      el("td", `${number(sum(members, "up"))} of ${number(members.length)} up`),
      holdings(members),
      spaceCells(members),
      el("td.number", button("Evacuate…", "evacuate-rack", name)),
    );
  const hostRow = (host) => el("tr", el("td.name", hostLink(host.name)), el("td", hostState(host)), holdings([host]), spaceCells([host]), el("td.name.muted", host.rack));
  const fullest = hosts.toSorted((one, other) => usedShare([other]) - usedShare([one])).slice(0, FULLEST_SHOWN);
  const columns = [">VMs", ">Disks", ">Standbys", "Used", ">Free", ">Size"];
  show(
    "capacity",
    heading("Capacity", "As each host last reported it"),
    el(
      "dl.facts",
      fact("Size", size(sum(hosts, "capacity_bytes"))),
      fact("Used", `${Math.round(100 * usedShare(hosts))}%`),
      fact("Free on hosts that take disks", size(sum(hosts.filter((host) => host.up && !host.cordoned), "free_bytes"))),
      fact("Hosts over 90% full", number(hosts.filter((host) => usedShare([host]) > LOW_SHARE).length)),
    ),
    el("h3.part", "Fullest hosts"),
    table(["Host", "State", ...columns, "Rack"], fullest.map(hostRow)),
    el("h3.part", "Racks"),
    table(["Rack", "Hosts", ...columns, ""], racks.map(rackRow)),
  );
}

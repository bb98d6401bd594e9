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
const space = (items, field) => sum(items.flatMap((item) => item.space ?? []), field);
/** Stale copies give way, so they do not count as used. */
const usedShare = (items) => 1 - (sum(items, "free_bytes") + space(items, "reclaimable_bytes")) / sum(items, "capacity_bytes") || 0;

export const SPACE_COLUMNS = ["Used", ">Free", ">Stale", ">Promised", ">Reserved", ">Room", ">Provisioned", ">Size"];
const SPACE_FIELDS = ["reclaimable_bytes", "promised_bytes", "reserved_bytes", "room_bytes", "provisioned_bytes"];

/** The cells under `SPACE_COLUMNS` of some hosts or drives together. */
export function spaceCells(items) {
  const share = usedShare(items);
  const tone = share > LOW_SHARE ? "bad" : share > FILLING_SHARE ? "warn" : "accent";
  const figure = (bytes) => el("td.number", sum(items, "capacity_bytes") ? size(bytes) : "unknown");
  const figures = [sum(items, "free_bytes"), ...SPACE_FIELDS.map((field) => space(items, field)), sum(items, "capacity_bytes")];
  return [el("td.gauge", { title: `${Math.round(100 * share)}%` }, bar(share, tone)), ...figures.map(figure)];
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
  const columns = [">VMs", ">Disks", ">Standbys", ...SPACE_COLUMNS];
  show(
    "capacity",
    heading("Capacity", "As each host last reported it"),
    el(
      "dl.facts",
      fact("Size", size(sum(hosts, "capacity_bytes"))),
      fact("Used", `${Math.round(100 * usedShare(hosts))}%`),
      fact("Provisioned", size(space(hosts, "provisioned_bytes"))),
      fact("Room on hosts that take disks", size(space(hosts.filter((host) => host.up && !host.cordoned), "room_bytes"))),
      fact("Hosts over 90% full", number(hosts.filter((host) => usedShare([host]) > LOW_SHARE).length)),
    ),
    el("h3.part", "Fullest hosts"),
    table(["Host", "State", ...columns, "Rack"], fullest.map(hostRow)),
    el("h3.part", "Racks"),
    table(["Rack", "Hosts", ...columns, ""], racks.map(rackRow)),
  );
}

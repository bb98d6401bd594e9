// One page of disks. The controller does the filtering.

import { badge, diskLink, el, empty, heading, hostLink, pager, picked, searched, show, table, vmLink } from "./dom.js";
import { get } from "./feeds.js";
import { rate, size } from "./format.js";

const DISKS_SHOWN = 50;
export const UNSERVED = "#page=disks&unserved=1";
const COLUMNS = ["Name", "VM", "Owner", "State", "Guests", "Standby", "Promotable", ">Size", ">Allocated", ">Writing"];

export async function refreshDisks() {
  const filter = { ...searched(), host: picked("host"), unserved: Boolean(picked("unserved")) };
  const { items, next } = await get("disks", { ...filter, after: picked("disks-after"), limit: DISKS_SHOWN });
  const nothing = filter.prefix || filter.host || filter.unserved ? "No disk matches." : "There are no disks yet. Make one with `tidewater disk create`.";
  const other = !filter.host && (filter.unserved ? el("a", { href: "#page=disks" }, "All disks") : el("a", { href: UNSERVED }, "Only the unserved"));
  show(
    "disks",
    heading(filter.host ? "Disks with a copy here" : filter.unserved ? "Disks that no copy serves" : "Disks", pager("disks-after", next), other),
    items.length ? table(COLUMNS, items.map((disk) => row(disk, filter.host))) : empty(nothing),
  );
}

/** Each host that has or had a guest of the disk, with a badge that says what that guest may do. */
export function guestsOf(disk) {
  const hosts = new Set([...disk.attached, ...disk.fenced, ...disk.failing_guests]);
  const right = (host) => {
    if (host === disk.writer) return badge("may write", "good");
    return disk.attached.includes(host) ? badge("successor", "accent") : disk.fenced.includes(host) && badge("fenced", "bad");
  };
  return [...hosts].map((host) => [hostLink(host), [right(host), disk.failing_guests.includes(host) && badge("gets errors", "bad")]]);
}

export function diskState(disk) {
  const state = disk.filling ? badge("filling", "accent") : !disk.serving ? badge("not serving", "bad") : disk.moving ? badge("moving", "accent") : badge("serving");
  return [state, disk.reverting_to && badge("reverting", "accent"), disk.waiting && badge("waiting", "bad"), disk.copies.some((copy) => copy.problem) && badge("has a problem", "bad")];
}

export const whyUnserved = ({ waiting, unserved }) =>
  waiting ? `It waits, because ${waiting.reason}. To end the wait, run: ${waiting.command}` : unserved && `No copy serves it, because ${unserved}.`;

export const promotable = (standby) => (standby.can_promote ? "yes" : `no: ${standby.promotion_obstacle}`);

/** On the page of a `host` that does not own the disk, the state is that of the copy there. */
function row(disk, host) {
  const copy = host !== disk.owner && disk.copies.find((it) => it.host === host);
  const problems = disk.copies.filter((copy) => copy.problem).map((copy) => `${copy.host}: ${copy.problem}`);
  return el(
    "tr",
    el("td.name", diskLink(disk.name)),
    el("td.name", disk.vm && vmLink(disk.vm)),
    el("td.name", hostLink(disk.owner)),
    el("td", { title: [whyUnserved(disk), ...problems].filter(Boolean).join("\n") }, copy ? badge(`${copy.role} copy`, copy.problem ? "bad" : "") : diskState(disk)),
    el("td", guestsOf(disk).map(([host, rights]) => [host, " ", rights])),
    el("td.name", disk.standby ? `${disk.standby.host}, ${disk.standby.state}` : el("span.muted", "none")),
    el("td.text", disk.standby && promotable(disk.standby)),
    el("td.number", size(disk.size_bytes)),
    el("td.number", size(disk.allocated_bytes)),
    el("td.number", rate(disk.write_bytes_per_second)),
  );
}

// One page of VMs. The controller does the filtering.

import { badge, diskLink, el, empty, heading, hostLink, pager, picked, prose, searched, separated, show, table } from "./dom.js";
import { get } from "./feeds.js";
import { labels, size } from "./format.js";

const VMS_SHOWN = 50;
const TONES = { running: "good", migrating: "accent", restarting: "warn", paused: "warn", unknown: "bad" };

export async function refreshVms() {
  const filter = { ...searched(), host: picked("host") };
  const { items, next } = await get("vms", { ...filter, after: picked("vms-after"), limit: VMS_SHOWN });
  const nothing = filter.prefix ? "No VM matches." : filter.host ? "No VM is on this host." : "There are no VMs yet. `tidewater vm adopt` takes one over from libvirt.";
  show(
    "vms",
    heading("VMs", pager("vms-after", next)),
    items.length ? table(["Name", "Host", "State", ">Memory", "Disks", "Disks on", ">Size", "Standbys", "Rules", ""], items.map(row)) : empty(nothing),
  );
}

function row({ machine, protection, adoption, ...vm }) {
  const problem = machine?.error ?? vm.broken_rule ?? (adoption?.state === "failed" && adoption.note);
  const note = machine?.note ?? adoption?.note;
  return el(
    "tr",
    el("td.name", { title: vm.name }, vm.name),
    el("td", vm.host && hostLink(vm.host), machine?.migrating_to && [" → ", hostLink(machine.migrating_to)]),
    el("td", machine ? badge(machine.state, TONES[machine.state]) : badge(vm.host ? "attached" : "not attached"), adoption?.state === "running" && badge("being adopted", "accent")),
    el("td.number", machine && size(machine.memory_bytes)),
    el("td", separated(vm.disks.map(diskLink))),
    el("td", separated(vm.disk_hosts.map(hostLink))),
    el("td.number", size(vm.size_bytes)),
    el("td", protection ? [protection.host && [hostLink(protection.host), ", "], protection.state] : el("span.muted", "not as a unit")),
    el("td", separated([vm.apart && `apart by ${vm.apart.scope} in ${vm.apart.group}`, labels(vm.require)].filter(Boolean))),
    el("td.text", problem ? el("span.bad", prose(problem)) : note && el("span.muted", prose(note))),
  );
}

// The snapshots on a disk's page, newest first.

import { badge, el, empty, heading, hostLink, picked, prose, separated, show, table } from "./dom.js";
import { find } from "./feeds.js";
import { count, duration, moment, size } from "./format.js";

export async function refreshSnapshots() {
  const name = picked("open");
  const disk = await find("disks", name);
  if (!disk) return show("snapshots");
  // The controller refuses to list those of a disk that waits, since it may not know them all.
  if (disk.waiting) return show("snapshots", heading("Snapshots"), empty("They are not known while the disk waits."));
  const snapshots = (await find("disks", name, "/snapshots")) ?? [];
  const rows = snapshots.toReversed().map((snapshot) => row(snapshot, disk));
  const nothing = `There are none. Take one with \`tidewater snapshot create ${disk.name} --name NAME\`.`;
  const schedule = disk.snapshot_schedule;
  show(
    "snapshots",
    heading("Snapshots", schedule && describe(schedule)),
    schedule?.error && el("p.banner", prose(`The last scheduled one has failed: ${schedule.error}`)),
    rows.length ? table(["Name", "Taken", "Held on", ">Size", "Read-only export"], rows) : empty(nothing),
  );
}

const describe = ({ every_seconds, keep_seconds, on_standby, vm }) =>
  `one ${vm ? `of ${vm} ` : ""}every ${duration(every_seconds)}, kept for ${duration(keep_seconds)}${on_standby ? " on the standby alone" : ""}`;

function row({ name, taken_at, disks_taken, disks: [{ hosts, size_bytes, uri }] }, disk) {
  return el(
    "tr",
    el("td", name, " ", name === disk.reverting_to && badge("being reverted to", "accent")),
    el("td", moment(taken_at), disks_taken > 1 && el("span.muted", `, with ${count(disks_taken - 1, "other disk")}`)),
    el("td", separated(hosts.map(hostLink)), " ", !hosts.includes(disk.owner) && badge(hosts.length ? "not on the owner" : "no host that is up", hosts.length ? "" : "bad")),
    el("td.number", size(size_bytes)),
    el("td.text", uri && el("code", uri)),
  );
}

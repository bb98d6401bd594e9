// The top of one host's page, and of one disk's. The lists below them are other sections, narrowed to that subject.

import { button } from "./actions.js";
import { SPACE_COLUMNS, spaceCells } from "./capacity.js";
import { diskState, guestsOf, promotable, whyUnserved } from "./disks.js";
import { badge, el, empty, fact, hostLink, picked, prose, show, table, vmLink } from "./dom.js";
import { find } from "./feeds.js";
import { duration, labels, moment, number, rate, size } from "./format.js";
import { hostState } from "./hosts.js";

const title = (name, ...notes) => el("h2.title", name, el("small", notes));
const part = (name) => el("h3.part", name);

export async function refreshHost() {
  const name = picked("host");
  const host = await find("hosts", name);
  if (!host) return show("host", empty(`There is no host ${name}.`));
  const drives = host.drives.length ? host.drives : [{ ...host, path: "Data directory" }];
  const drive = (drive) => el("tr", el("td", drive.path), spaceCells([drive]), el("td.text", drive.cordoned && el("span.warn", "cordoned "), drive.problem && el("span.bad", prose(drive.problem))));
  show(
    "host",
    title(host.name, hostState(host), el("span.end", host.cordoned && [button("Uncordon…", "uncordon", host.name), " "], button("Evacuate…", "evacuate-host", host.name))),
    el(
      "dl.facts",
      fact("Rack", host.rack),
      fact("Labels", labels(host.labels)),
      fact("Kernel", host.kernel),
      fact("Booted", host.booted_at && moment(host.booted_at)),
      fact("VMs", number(host.vms)),
      fact("Guest connections", number(host.guests)),
      fact("Disks owned", number(host.disks), host.incoming > 0 && `, and ${number(host.incoming)} arriving`),
      fact("Standbys", number(host.standbys)),
      fact("Uplink", host.uplink_bytes_per_second !== null && rate(host.uplink_bytes_per_second)),
      fact("Address", host.peer_address),
      fact("Last report", host.last_report_seconds === null ? "none" : `${duration(host.last_report_seconds)} ago`),
      fact("Certificate expires", host.certificate_expires_at && moment(host.certificate_expires_at)),
      fact("Version", number(host.protocol_version)),
    ),
    table(["Drive", ...SPACE_COLUMNS, ""], drives.map(drive)),
    host.is_off_on_purpose && !host.unsafe_reasons?.some((reason) => reason.includes("patch"))
      ? part("It was empty when it went off, and nothing waits for it")
      : [part(host.safe_to_power_off ? "Safe to power off" : "Not safe to power off, because"), host.unsafe_reasons?.map((reason) => el("p.muted", prose(reason)))],
  );
}

export async function refreshDisk() {
  const name = picked("open");
  const disk = await find("disks", name);
  if (!disk) return show("disk", empty(`There is no disk ${name}.`));
  const { standby, limits, filling } = disk;
  const limited = [limits?.iops && `${number(limits.iops)} IOPS`, limits?.bytes_per_second && rate(limits.bytes_per_second)].filter(Boolean);
  const guests = guestsOf(disk).map(([host, rights]) => el("tr", el("td", host), el("td.text", rights)));
  show(
    "disk",
    title(disk.name, diskState(disk)),
    [whyUnserved(disk), filling?.error, standby?.error].filter(Boolean).map((problem) => el("p.banner", prose(problem))),
    el(
      "dl.facts",
      fact("VM", disk.vm && vmLink(disk.vm)),
      fact("Owner", hostLink(disk.owner), `, at epoch ${disk.epoch}`),
      fact("Size", `${size(disk.size_bytes)}, ${size(disk.allocated_bytes)} allocated, ${disk.provisioning ?? "thin"}`),
      fact("Writing", rate(disk.write_bytes_per_second)),
      fact("Limits", limited.join(", ") || "none"),
      fact("Left to fill", filling && size(filling.bytes_remaining)),
      fact("Move", disk.moving && el("a", { href: `#move=${disk.moving}` }, "under way")),
      fact("Standby", standby ? [hostLink(standby.host), `, ${standby.mode}, ${standby.state}`] : "none"),
      fact("Lag", standby && (standby.lag_is_known ? duration(standby.lag_seconds) : "unknown")),
      fact("Promotable", standby && promotable(standby)),
      fact("Last scrubbed", standby?.scrubbed_at && moment(standby.scrubbed_at)),
    ),
    el("p.muted", "Tools connect to ", el("code", disk.attach_uri)),
    part("Guests"),
    guests.length > 0 && table(["Host", "What its guest may do"], guests),
    !disk.writer && el("p.muted", "No attachment has the right to write, so any client of its plain exports may."),
    part("Copies"),
    table(["Host", "Role", ">Epoch", "Image"], disk.copies.map(copyRow)),
  );
}

const copyRow = (copy) =>
  el(
    "tr",
    el("td", hostLink(copy.host)),
    el("td", badge(copy.role, copy.role === "owner" ? "good" : "")),
    el("td.number", copy.epoch),
    el("td.text", el("code", copy.path), copy.problem && el("p.bad", prose(copy.problem))),
  );

// The fleet by rack: a card for each host, or in a large fleet a square.

import { el, empty, heading, show } from "./dom.js";
import { get } from "./feeds.js";
import { count, size } from "./format.js";

const CARDS_MAX = 48;
const STATES = { good: "up", accent: "receiving", warn: "cordoned", idle: "safe to power off", violet: "off on purpose", bad: "down" };

function toneOf(host) {
  if (!host.up) return host.is_off_on_purpose ? "violet" : "bad";
  if (host.cordoned) return host.safe_to_power_off ? "idle" : "warn";
  return host.incoming ? "accent" : "good";
}

export const hostState = (host) => el(`span.dot.${toneOf(host)}`, STATES[toneOf(host)], host.slow && `, but ${host.slow.join(", and ")}`);

/** Every host, as `[rack, hosts]` in the order of the racks' names. */
export async function fetchRacks() {
  const hosts = [];
  let after = "";
  do {
    const page = await get("hosts", { after });
    hosts.push(...page.items);
    after = page.next;
  } while (after);
  const racks = [...Map.groupBy(hosts, (host) => host.rack)];
  return racks.sort(([one], [other]) => one.localeCompare(other, "en", { numeric: true }));
}

export async function refreshHosts() {
  const racks = await fetchRacks();
  const hosts = racks.flatMap(([, members]) => members);
  const isLarge = hosts.length > CARDS_MAX;
  const rack = ([name, members]) => el("div.rack", el("h3", { title: name }, name), el("div", members.map((member) => hostCard(member, isLarge))));
  const legend = Object.entries(STATES).map(([tone, state]) => el(`span.dot.${tone}`, state));
  show(
    "hosts",
    heading("Fleet", hosts.length > 0 && legend),
    hosts.length
      ? el(isLarge ? "div.racks.scroll" : "div", racks.map(rack))
      : empty("No host has joined yet. Run `tidewater token create HOST` here, and `tidewater join` on that machine."),
  );
}

function hostCard(host, isSquare) {
  const tone = toneOf(host);
  const holds = `${count(host.vms, "VM")}, ${count(host.disks, "disk")}, ${count(host.standbys, "standby")}`;
  const attributes = {
    href: `#${new URLSearchParams({ host: host.name })}`,
    title: `${host.name}: ${STATES[tone]}. ${holds}, ${count(host.guests, "guest connection")}, ${size(host.free_bytes)} free`,
  };
  return isSquare
    ? el(`a.square.${tone}`, attributes)
    : el("a.host", attributes, el(`span.dot.${tone}`, host.name), el("small", !host.up || tone === "idle" ? STATES[tone] : holds));
}

// What a disk's guests ask of it and wait for. Samples are recorded while the page is in sight.

import { line, timeChart, tone } from "./chart.js";
import { el, fact, heading, hostLink, picked, separated, show } from "./dom.js";
import { find } from "./feeds.js";
import { latency, number, rate } from "./format.js";

const SAMPLES_KEPT = 300;
/** Samples that are further apart than this are not joined. */
const GAP_SECONDS = 5;
/** Each cause's label and tone, from the bottom of the stack up. */
const CAUSES = {
  drive: ["drive", "accent"],
  path: ["path to the owner", "dirty"],
  standby: ["sync standby", "good"],
  limit: ["the disk's limit", "warn"],
  move: ["move", "violet"],
  uplink: ["uplink", "lime"],
  rack_cap: ["rack's cap", "pink"],
  owner: ["no owner serves", "bad"],
  unknown: ["unknown", "idle"],
};
const KINDS = { reads: "accent", writes: "dirty", flushes: "good" };

/** The disk that is plotted, its charts, and its `[seconds, load]` samples. A load that is not known is null. */
let plot;

function startPlot(disk) {
  plot?.charts.forEach((chart) => chart.destroy());
  const figure = (id, label) => el("div", el("div", { id: `${id}-legend` }), el("div", { id, role: "img", "aria-label": label }));
  const figures = el("div.figures", figure("latency", "Mean latency by cause over time"), figure("iops", "Requests a second over time"));
  document.getElementById("load").replaceChildren(el("div", { id: "load-summary" }), figures);
  // The top of the stack is drawn first, and each lower layer over it.
  const layers = Object.values(CAUSES).reverse().map(([label, name]) => ({ ...line(label, name), width: 0, fill: tone(name) }));
  const lines = Object.entries(KINDS).map(([label, name]) => line(label, name));
  plot = { disk, samples: [], charts: [timeChart("latency", layers, latency, 1e-4), timeChart("iops", lines, number, 10)] };
}

function record(load) {
  const [then, last] = plot.samples.at(-1) ?? [];
  const now = Date.now() / 1000;
  if (load && last?.period === load.period) return;
  if (now - then > GAP_SECONDS) plot.samples.push([then + 1, null]);
  plot.samples = [...plot.samples.slice(1 - SAMPLES_KEPT), [now, load]];
}

function draw() {
  const times = plot.samples.map(([time]) => time);
  const series = (measure) => plot.samples.map(([, load]) => load && measure(load));
  const names = Object.keys(CAUSES);
  const upTo = (_, top) => series((load) => names.slice(0, top + 1).reduce((sum, name) => sum + (load.causes[name] ?? 0), 0) * (load.mean_seconds ?? 0));
  const seen = names.filter((name) => plot.samples.some(([, load]) => load?.causes[name] > 0.01));
  show("latency-legend", el("h3.line", "Mean latency", seen.map((name) => el(`span.dot.${CAUSES[name][1]}`, CAUSES[name][0]))));
  show("iops-legend", el("h3.line", "IOPS", Object.entries(KINDS).map(([label, name]) => el(`span.dot.${name}`, label))));
  plot.charts[0].draw([times, ...names.map(upTo).reverse()]);
  plot.charts[1].draw([times, ...Object.keys(KINDS).map((kind) => series((load) => load[`${kind}_per_second`]))]);
}

export async function refreshLoad() {
  const disk = picked("open");
  const load = await find("disks", disk, "/load");
  if (!load || disk !== picked("open")) return show("load");
  if (plot?.disk !== disk || !document.getElementById("latency")) startPlot(disk);

  const isBusy = load.mean_seconds !== null;
  const isKnown = isBusy || load.unheard.length === 0;
  const shares = Object.entries(load.causes).filter(([, share]) => share >= 0.01).sort(([, one], [, other]) => other - one);
  show(
    "load-summary",
    heading("What its guests see", load.unheard.length > 0 && el("span.warn", `no recent figures from ${load.unheard.join(", ")}`)),
    el(
      "dl.facts",
      fact("Requests", isKnown ? `${number(Math.round(load.reads_per_second + load.writes_per_second + load.flushes_per_second))} IOPS, ${rate(load.bytes_per_second)}` : "unknown"),
      fact("Measured on", separated(load.guest_hosts.map(hostLink))),
      fact("Mean latency", isBusy && latency(load.mean_seconds)),
      fact("Longest", isBusy && latency(load.longest_seconds)),
      fact("Waiting for", separated(shares.map(([name, share]) => `${CAUSES[name]?.[0] ?? name} ${Math.round(100 * share)}%`))),
    ),
  );
  record(isKnown ? load : null);
  draw();
}

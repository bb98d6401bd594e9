// The moves under way, and one of them in detail. Rates are recorded while the page is in sight.

import { line, timeChart } from "./chart.js";
import { badge, el, empty, fact, heading, picked, picking, prose, show, table } from "./dom.js";
import { find, get } from "./feeds.js";
import { bottleneck, duration, number, rate, size } from "./format.js";

const MOVES_SHOWN = 100;
const SAMPLES_KEPT = 600;
const SPARK_SAMPLES = 60;
const PHASES = ["queued", "copying", "mirroring", "ready", "switching", "completed"];
const TONES = { queued: "", ready: "good", completed: "good", aborted: "warn", failed: "bad" };

const chart = timeChart("move-chart", [line("Copy", "accent"), line("Dirty", "dirty")], rate, 1e6);

/** For each move, its `[seconds, copy rate, dirty rate]` samples. */
let histories = new Map();
/** The move that is shown in detail until the reader picks one. */
let featured = "";

const detailed = () => picked("move") || featured;
/** The figures are only bounds while the move's source has not reported. */
const sent = (move) => `${move.is_unheard ? "at least " : ""}${size(move.bytes_sent)}`;
const left = (move) => `${move.is_unheard && !move.ended_at ? "at most " : ""}${size(move.bytes_remaining)}`;
const stateOf = (move) => badge(move.state, TONES[move.state] ?? "accent");

function record(moves) {
  const ids = [detailed(), ...moves.map((move) => move.id)];
  histories = new Map(ids.map((id) => [id, histories.get(id)?.slice(1 - SAMPLES_KEPT) ?? []]));
  for (const move of moves) {
    histories.get(move.id).push([Date.now() / 1000, move.copy_bytes_per_second, move.dirty_bytes_per_second]);
  }
}

/** Says why a move waits, or why it slows its guest. */
function hindrance(move) {
  const cause = move.limit_bytes_per_second ? `to keep to the limit of ${rate(move.limit_bytes_per_second)}` : "since it writes faster than the move can send";
  const throttling = move.throttled > 0 && `holding the guest back ${Math.ceil(100 * move.throttled)}% of the time, ${cause}`;
  return [move.error, move.waiting, throttling].filter(Boolean).join("; ");
}

export async function refreshMoves() {
  const { items, next } = await get("moves", { active: true, host: picked("host") });
  record(items);
  const moves = items.filter((move) => move.disk.startsWith(picked("disk")));
  moves.sort((one, other) => (one.state === "queued") - (other.state === "queued"));
  if (!moves.some((move) => move.id === featured)) featured = moves[0]?.id ?? "";

  const total = (field) => rate(moves.reduce((sum, move) => sum + move[field], 0));
  const cut = moves.length > MOVES_SHOWN && `the first ${MOVES_SHOWN} of ${number(moves.length)}${next ? " or more" : ""} · `;
  const rates = [el("span.dot.accent", `copying ${total("copy_bytes_per_second")}`), el("span.dot.dirty", `guests dirty ${total("dirty_bytes_per_second")}`)];
  const nothing = picked("disk") || picked("host") ? "No move matches." : "Nothing is moving. Start with `tidewater move start DISK` or `tidewater evacuate --host HOST`.";
  show(
    "moves",
    heading("Moves", moves.length > 0 && [cut, rates]),
    moves.length ? table(["Disk", "Route", "Phase", "Rates", ">To send"], moves.slice(0, MOVES_SHOWN).map(row)) : empty(nothing),
  );
}

function row(move) {
  const why = hindrance(move);
  return el(
    "tr",
    { "aria-current": move.id === detailed() },
    el("td.name", el("a", { href: picking("move", move.id), title: move.disk }, move.disk)),
    el("td.name.muted", `${move.from} → ${move.to}`),
    el("td.reason", { title: why }, stateOf(move), el(move.error ? "span.bad" : "span.muted", why.replaceAll("`", ""))),
    el("td", move.state !== "queued" && sparkline(histories.get(move.id).slice(-SPARK_SAMPLES))),
    el("td.number", left(move)),
  );
}

function sparkline(samples) {
  const peak = Math.max(1, ...samples.flatMap(([, ...rates]) => rates));
  const points = (series) => samples.map((sample, index) => `${SPARK_SAMPLES - samples.length + index},${(19 - (18 * sample[series]) / peak).toFixed(1)}`).join(" ");
  const frame = { viewBox: `0 0 ${SPARK_SAMPLES} 20`, preserveAspectRatio: "none" };
  return el("svg.spark", frame, el("polyline.dirty", { points: points(2) }), el("polyline.accent", { points: points(1) }));
}

export async function refreshMove() {
  const id = detailed();
  const move = id && (await find("moves", id));
  document.getElementById("move").hidden = !move;
  if (!move) return;

  const why = hindrance(move);
  const phases = PHASES.map((phase) => el("li", { "aria-current": phase === move.state }, phase));
  show(
    "move-summary",
    heading(move.disk, `${move.from} → ${move.to}`, picked("move") && el("a", { href: picking("move", ""), title: "Stop following this move" }, "×")),
    PHASES.includes(move.state) ? el("ol.phases", phases) : stateOf(move),
    why && el(move.error ? "p.bad" : "p.warn", prose(why)),
    el(
      "dl",
      fact("Sent", sent(move)),
      fact("To send", left(move)),
      fact("Passes", number(move.passes)),
      fact("Limited by", move.limited_by && bottleneck(move.limited_by)),
      move.state === "completed"
        ? fact("Guest paused", `${move.pause_ms.toFixed(1)} ms`)
        : fact("Time left", move.seconds_left === null ? "–" : duration(move.seconds_left)),
    ),
  );
  chart.draw([0, 1, 2].map((series) => (histories.get(id) ?? []).map((sample) => sample[series])));
  show("move-map", move.dirty_map && [el("h3", "Dirty or not yet visited, from the disk's start to its end"), dirtyMap(move.dirty_map)]);
}

/** Draws what is left to send. The square root keeps nearly clean slices visible beside full ones. */
function dirtyMap(slices) {
  const slice = (level, x) => el(level ? "rect.dirty" : "rect.clean", { x, width: 0.8, height: 1, opacity: level ? (0.25 + 0.75 * Math.sqrt(level / 255)).toFixed(2) : 1 });
  return el("svg.map", { viewBox: `0 0 ${slices.length} 1`, preserveAspectRatio: "none" }, slices.map(slice));
}

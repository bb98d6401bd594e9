// Rollouts, and the timeline of one rollout's hosts. The overview shows only those that have not ended.

import { button } from "./actions.js";
import { badge, el, empty, heading, hostLink, page, pager, picked, picking, prose, show } from "./dom.js";
import { find, get } from "./feeds.js";
import { count, duration, moment, number, secondsBetween, size } from "./format.js";

const NOTES_SHOWN = 3;
const ROLLOUTS_PER_PAGE = 5;
const HOSTS_PER_PAGE = 100;
/** A long timeline begins this many rows before the first host whose turn has not ended. */
const ENDED_ROWS_SHOWN = 20;
const TONES = { running: "accent", paused: "warn", halted: "bad", completed: "good" };
const HOST_TONES = { done: "good", failed: "bad", skipped: "idle", down: "dirty", ready: "warn", draining: "accent", waiting: "" };

/** Those that have not ended come first, and then the newest. */
async function rollouts() {
  const newestFirst = (await get("rollouts", { brief: true })).reverse();
  return newestFirst.sort((one, other) => Boolean(one.ended_at) - Boolean(other.ended_at));
}

export async function refreshRollouts() {
  const isOwnPage = page() === "rollouts";
  const all = (await rollouts()).filter(({ ended_at }) => isOwnPage || !ended_at);
  const first = Math.max(Number(picked("rollouts-after")) || 0, 0);
  const shown = all.slice(first, first + ROLLOUTS_PER_PAGE);
  const pages = pager("rollouts-after", first + shown.length < all.length && first + shown.length);
  const none = empty("There has been no rollout. `tidewater rollout start` patches a fleet, a few hosts at a time.");
  show("rollouts", (shown.length > 0 || isOwnPage) && [heading("Rollouts", pages), shown.length ? shown.map(card) : none]);
}

function card(rollout) {
  const { id, state, counts, ended_at, seconds_left } = rollout;
  const states = Object.keys(HOST_TONES).filter((name) => counts[name]);
  const estimate = seconds_left === null ? "time left unknown" : `about ${duration(seconds_left)} left`;
  const failures = page() === "rollouts" ? [] : rollout.hosts.filter(({ error }) => error && !rollout.reason?.endsWith(error));
  const notes = ended_at || page() === "rollouts" ? [] : rollout.hosts.filter(({ blocked_by }) => blocked_by);
  return el(
    "div.evacuation",
    el(
      "div.line",
      el("strong", el("a", { href: page() === "rollouts" ? picking("rollout", id) : `#page=rollouts&rollout=${id}` }, id)),
      state === "completed" && counts.failed > 0 ? badge(`completed, with ${count(counts.failed, "failure")}`, "warn") : badge(state, TONES[state]),
      states.map((name) => el(`span.dot.${HOST_TONES[name] || "idle"}`, `${number(counts[name])} ${name}`)),
      el("span.muted", `started ${moment(rollout.started_at)} by ${rollout.started_by} · ${size(rollout.bytes_sent)} sent`),
      el("strong.end", ended_at ? `took ${duration(secondsBetween(rollout.started_at, ended_at))}` : estimate),
      !ended_at && (state === "running" ? button("Pause", "pause-rollout", id) : button("Resume", "resume-rollout", id)),
    ),
    !ended_at && el("svg.bar", shares(states, counts)),
    !ended_at && rollout.waves?.length > 1 && el("ol.phases", rollout.waves.map(wave)),
    rollout.reason && el(state === "halted" ? "p.bad" : "p.warn", prose(rollout.reason)),
    failures.slice(0, NOTES_SHOWN).map(({ name, error }) => el("p.bad", hostLink(name), ": ", prose(error))),
    notes.slice(0, NOTES_SHOWN).map(({ name, blocked_by }) => el("p.muted", `${name}: `, prose(blocked_by))),
  );
}

function wave({ hosts, done, soaking }, index, waves) {
  const current = waves.findIndex((it) => it.done < it.hosts || it.soaking > 0);
  const name = index === waves.length - 1 ? "The rest" : `Wave ${index + 1}`;
  return el("li", { "aria-current": index === current }, `${name}: ${number(done)} of ${number(hosts)} done`, soaking > 0 && `, ${number(soaking)} soaking`);
}

const percent = (share) => `${(100 * share).toFixed(2)}%`;

/** A part of a bar for the hosts in each state. Those that wait leave it empty. */
function shares(states, counts) {
  const before = (index) => states.slice(0, index).reduce((sum, name) => sum + counts[name], 0);
  const all = before(states.length);
  const part = (name, index) => el(`rect.fill.${HOST_TONES[name]}`, { x: percent(before(index) / all), width: percent(counts[name] / all), height: "100%" });
  return states.map((name, index) => HOST_TONES[name] && part(name, index));
}

export async function refreshTimeline() {
  const id = picked("rollout") || (await rollouts())[0]?.id;
  const rollout = id && (await find("rollouts", id));
  if (!rollout) return show("timeline");
  const now = rollout.ended_at ? Date.parse(rollout.ended_at) : Date.now();
  const turns = rollout.hosts.map((host) => ({ ...host, spans: spans(host, now) }));
  turns.sort((one, other) => (one.spans[0]?.from ?? Number.MAX_VALUE) - (other.spans[0]?.from ?? Number.MAX_VALUE));
  const current = turns.findIndex(({ times }) => !times?.ended_at);
  const usualFirst = turns.length > HOSTS_PER_PAGE ? Math.max(current - ENDED_ROWS_SHOWN, 0) : 0;
  const first = Number(picked("row")) > 0 ? Number(picked("row")) - 1 : usualFirst;
  const shown = turns.slice(first, first + HOSTS_PER_PAGE);

  const moments = shown.flatMap((turn) => turn.spans.flatMap(({ from, to }) => [from, to]));
  const [start, end] = moments.length ? [Math.min(...moments), Math.max(...moments)] : [now, now];
  const place = (time) => (time - start) / Math.max(end - start, 1);
  const draw = ({ tone, from, to }) => el(`rect.${tone}`, { x: percent(place(from)), width: percent(Math.max(place(to) - place(from), 0.002)), height: "100%" });
  const present = () => !rollout.ended_at && now >= start && now <= end && el("rect", { x: percent(place(now)), y: -7, width: 1, height: 28 });
  const row = ({ name, state, spans, error, blocked_by, soaks_until, check_due }) => {
    const note = (check_due ? blocked_by : error) ?? blocked_by ?? (soaks_until ? `soaks until ${moment(soaks_until)}` : "");
    const cells = [el("td.name", hostLink(name)), el("td", soaks_until ? badge("soaking", "lime") : badge(state, HOST_TONES[state])), el("td.track", el("svg.turn", spans.map(draw), present()))];
    return el("tr", cells, el(error ? "td.failure" : "td.reason.muted", { title: note }, prose(note)));
  };
  const head = el("tr", el("th", "Host"), el("th", "State"), el("th", el("div.axis", el("span", moment(start)), el("span", moment(end)))), el("th", "Note"));
  const earlier = first > 0 && el("a", { href: picking("row", Math.max(first - HOSTS_PER_PAGE, 0) + 1) }, "Earlier hosts");
  const later = first + HOSTS_PER_PAGE < turns.length && el("a", { href: picking("row", first + HOSTS_PER_PAGE + 1) }, "Later hosts");
  const legend = [el("span.dot.accent", "draining"), el("span.dot.dirty", "down"), el("span", "pale bars are expected")];
  show("timeline", heading(`The hosts of ${id}`, legend, earlier, later), el("div.scroll", el("table.turns", el("thead", head), el("tbody", shown.map(row)))));
}

/** The parts of a host's turn: what has happened up to `now`, and then what is expected. */
function spans({ times = {}, expected = {}, state }, now) {
  const span = (tone, from, to) => from && to && { tone, from: +new Date(from), to: Math.max(new Date(from), new Date(to)) };
  const drained = times.down_at ?? times.ended_at;
  return [
    span("accent", times.out_at, drained ?? now),
    span(state === "failed" ? "bad" : "dirty", times.down_at, times.ended_at ?? now),
    !drained && span("accent.expected", times.out_at ? now : expected.out_at, expected.down_at),
    !times.ended_at && span("dirty.expected", times.down_at ? now : expected.down_at, expected.ended_at),
  ].filter(Boolean);
}

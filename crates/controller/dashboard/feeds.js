// Polls the controller for each section of the page, and shows when a poll fails.

import { el, isOnPage, show } from "./dom.js";

const PATIENCE_MS = 6000;
const CHANGE_PATIENCE_MS = 60000;

/** The feeds whose last request failed, and why. */
const failures = new Map();

/** `tidewater dashboard` puts its key in the address. A controller takes any value. */
export const key = new URLSearchParams(location.search).get("key");
const headers = { "Tidewater-Dashboard": key ?? "1" };

class Outdated extends Error {}

async function call(url, options) {
  const answer = await fetch(url, options).catch(() => {
    throw new Error("the controller does not answer");
  });
  const body = await answer.json();
  if (!answer.ok) throw Object.assign(new Error(body.message), { kind: body.kind });
  return body;
}

/** Aborted when the address changes. What was asked for one host or one search must never be shown for another. */
let visit = new AbortController();
addEventListener("hashchange", ({ isTrusted }) => {
  // The page sends itself this event too, to refresh what it shows.
  if (!isTrusted) return;
  visit.abort();
  visit = new AbortController();
});

export async function get(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => value);
  const [address, signal] = [location.hash, AbortSignal.any([visit.signal, AbortSignal.timeout(PATIENCE_MS)])];
  const [outcome] = await Promise.allSettled([call(`/v1/${path}?${new URLSearchParams(given)}`, { headers, signal })]);
  if (location.hash !== address || signal.reason?.name === "AbortError") throw new Outdated("the page has changed");
  if (outcome.status === "rejected") throw outcome.reason;
  return outcome.value;
}

export function post(path, body = {}) {
  const signal = AbortSignal.timeout(CHANGE_PATIENCE_MS);
  return call(`/v1/${path}`, { method: "POST", headers: { ...headers, "Content-Type": "application/json" }, body: JSON.stringify(body), signal });
}

/** Fetches the one thing called `name` in `collection`, or a `part` of it. Returns null if there is none. */
export function find(collection, name, part = "") {
  const ifMissing = (error) => (["not_found", "invalid"].includes(error.kind) ? null : Promise.reject(error));
  return get(`${collection}/${encodeURIComponent(name)}${part}`).catch(ifMissing);
}

/** Keeps the section `id` current with `refresh`, while it is in sight. */
export async function feed(id, intervalMs, refresh) {
  let wake = () => {};
  addEventListener("hashchange", () => wake());
  document.addEventListener("visibilitychange", () => wake());
  for (;;) {
    const woken = Promise.withResolvers();
    wake = woken.resolve;
    if (!isOnPage(document.getElementById(id))) failures.delete(id);
    else if (!document.hidden) {
      await refresh().then(
        () => failures.delete(id),
        (error) => error instanceof Outdated || failures.set(id, { since: failures.get(id)?.since ?? new Date(), error }),
      );
      document.getElementById(id).classList.toggle("stale", failures.has(id));
      showConnection();
    }
    setTimeout(woken.resolve, intervalMs);
    await woken.promise;
  }
}

function showConnection() {
  const [first] = failures.values();
  show("connection", first ? el("span.dot.bad", "Out of date") : el("span.dot.good", "Live"));
  const since = first?.since.toLocaleTimeString();
  show("trouble", first && el("p.banner", `What is dimmed has not been updated since ${since}: ${first.error.message}. Still trying.`));
}

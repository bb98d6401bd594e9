// Polls the controller for each section of the page, and shows when a poll fails.

import { el, show } from "./dom.js";

const PATIENCE_MS = 6000;

/** The feeds whose last request failed, and why. */
const failures = new Map();

export async function get(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => value);
  const url = `/v1/${path}?${new URLSearchParams(given)}`;
  const answer = await fetch(url, { signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => {
    throw new Error("the controller does not answer");
  });
  const body = await answer.json();
  if (!answer.ok) throw Object.assign(new Error(body.message), { kind: body.kind });
  return body;
}

/** Keeps the section `id` current with `refresh`, while the page is in sight. */
export async function feed(id, intervalMs, refresh) {
  let wake = () => {};
  addEventListener("hashchange", () => wake());
  document.addEventListener("visibilitychange", () => wake());
  for (;;) {
    const woken = Promise.withResolvers();
    wake = woken.resolve;
    if (!document.hidden) {
      await refresh().then(
        () => failures.delete(id),
        (error) => failures.set(id, { since: failures.get(id)?.since ?? new Date(), error }),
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

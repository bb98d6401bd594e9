// Formats numbers for people. As on the command line, sizes are powers of two and rates are decimal.

function scaled(value, base, units) {
  const power = Math.min(Math.floor(Math.log(Math.max(value, 1)) / Math.log(base)), units.length - 1);
  const number = value / base ** power;
  return `${number.toFixed(power && number < 10 ? 1 : 0)} ${units[power]}`;
}

export const size = (bytes) => scaled(bytes, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);

export const rate = (bytesPerSecond) => scaled(bytesPerSecond, 1000, ["B/s", "kB/s", "MB/s", "GB/s"]);

export const number = (value) => value.toLocaleString("en");

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const labels = (all = {}) => Object.entries(all).map((label) => label.join("=")).join(", ") || null;

export function duration(seconds) {
  if (seconds < 10) return `${Math.max(seconds, 0).toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}

export const latency = (seconds) => (seconds < 1 ? `${Number((1000 * seconds).toPrecision(3))} ms` : duration(seconds));

export function bottleneck({ kind, at, elsewhere }) {
  const places = [at ?? []].flat().join(", ") + (elsewhere ? ` and ${number(elsewhere)} more` : "");
  return (kind === "turn" ? "waiting for its turn" : kind.replace("_", " ")) + (places && ` (${places})`);
}

export const secondsBetween = (from, to = Date.now()) => (new Date(to) - new Date(from)) / 1000;

const MOMENT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });

/** A date and a time, in the reader's time zone. */
export const moment = (time) => MOMENT.format(new Date(time));

// Builds the page. Text from the cluster only ever becomes a text node or an attribute's value,
// so no name or message can become markup.

const SVG_TAGS = new Set(["svg", "polyline", "rect"]);

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** `el("td.number", {title}, ...children)`. The attributes may be left out. */
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const node = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  node.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...present(children));
  return node;
}

/** Changes only what differs, so that focus, selections and scrolling outlast an update. */
export function show(id, ...children) {
  patch(document.getElementById(id), [...el("div", children).childNodes]);
}

function patch(parent, wanted) {
  const old = [...parent.childNodes];
  old.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((next, index) => {
    const node = old[index];
    if (!node) parent.append(next);
    else if (node.nodeName !== next.nodeName) node.replaceWith(next);
    else if (node.isEqualNode(next)) return;
    else if (node.nodeType === Node.TEXT_NODE) node.data = next.data;
    else {
      for (const name of node.getAttributeNames()) if (!next.hasAttribute(name)) node.removeAttribute(name);
      for (const { name, value } of next.attributes) node.setAttribute(name, value);
      patch(node, [...next.childNodes]);
    }
  });
}

export const heading = (title, ...note) => el("h2", title, el("small", note));

/** The product's messages put commands in backticks. */
export const prose = (text) => text.split("`").map((part, index) => (index % 2 ? el("code", part) : part));

export const empty = (text) => el("p.empty", prose(text));

export const badge = (text, tone = "") => el(`span.badge.${tone}`, text.replaceAll("_", " "));

/** A title that starts with `>` is that of a column of numbers. */
export function table(titles, rows) {
  const head = titles.map((title) => (title[0] === ">" ? el("th.number", title.slice(1)) : el("th", title)));
  return el("div.scroll", el("table", el("thead", el("tr", head)), el("tbody", rows)));
}

/** A bar that is `share` full, from 0 to 1, with any further marks over it. */
export function bar(share, tone = "", ...marks) {
  const width = `${(100 * Math.min(Math.max(share || 0, 0), 1)).toFixed(1)}%`;
  return el(`svg.bar.${tone}`, el("rect.fill", { width, height: "100%" }), marks);
}

/** What the reader has picked lives in the address, so that a view can be linked to. */
export const picked = (name) => new URLSearchParams(location.hash.slice(1)).get(name) ?? "";

export function picking(name, value) {
  const choices = new URLSearchParams(location.hash.slice(1));
  if (value) choices.set(name, value);
  else choices.delete(name);
  // A bare `#` would scroll to the top.
  return `#${choices.size ? choices : "all"}`;
}

export const PAGES = { overview: "Overview", vms: "VMs", disks: "Disks", capacity: "Capacity", rollouts: "Rollouts", evacuations: "Evacuations", events: "Events" };

/** The query for the names that the search box selects. */
export const searched = () => ({ prefix: picked("disk").trim(), any_case: Boolean(picked("disk")) });

/** The name of the page that the address selects. Each section lists the pages that it is part of. */
export const page = () => (picked("open") ? "disk" : picked("host") ? "host" : Object.hasOwn(PAGES, picked("page")) ? picked("page") : "overview");

export const isOnPage = (section) => section.dataset.pages?.split(" ").includes(page()) ?? true;

const link = (choices, text) => el("a", { href: `#${new URLSearchParams(choices)}`, title: text }, text);

export const diskLink = (name) => link({ open: name }, name);

export const hostLink = (name) => link({ host: name }, name);

export const vmLink = (name) => link({ page: "vms", disk: name }, name);

export const separated = (nodes) => nodes.map((node, index) => [index > 0 && ", ", node]);

/** One entry of a `dl`. It is left out if it has no value. */
export const fact = (label, ...value) => present(value).length > 0 && el("div", el("dt", label), el("dd", value));

/** Links to the first and the next page of a list, whose cursor is kept in the address as `name`. */
export const pager = (name, next) => [
  picked(name) && el("a", { href: picking(name, "") }, "First page"),
  next && el("a", { href: picking(name, next) }, "Next page"),
];

// Shows the page that the address selects, and starts a feed, which is a polling loop, for each section. Only the
// sections in sight poll. None asks for more than a page of disks or VMs, so what the dashboard costs follows the
// number of hosts and moves.

import { refreshHolder } from "./actions.js";
import { refreshCapacity } from "./capacity.js";
import { refreshDisk, refreshHost } from "./details.js";
import { refreshDisks } from "./disks.js";
import { el, isOnPage, page, PAGES, picked, show } from "./dom.js";
import { refreshEvacuations } from "./evacuations.js";
import { refreshEvents } from "./events.js";
import { feed } from "./feeds.js";
import { refreshHosts } from "./hosts.js";
import { refreshLoad } from "./load.js";
import { refreshMove, refreshMoves } from "./moves.js";
import { refreshAlerts, refreshStandbys, refreshStatus } from "./overview.js";
import { refreshRollouts, refreshTimeline } from "./rollouts.js";
import { refreshVms } from "./vms.js";

const search = document.getElementById("search");
search.addEventListener("input", () => {
  // A search starts at the first page of a list. The pages that have none in sight give way to that of disks.
  const place = page() === "host" ? { host: picked("host") } : { page: ["vms", "events"].includes(page()) ? page() : "disks", ...(picked("unserved") && { unserved: 1 }) };
  location.replace(`#${new URLSearchParams({ ...place, disk: search.value })}`);
});

let lastSubject;

function showPage() {
  if (search.value !== picked("disk")) search.value = picked("disk");
  show("pages", Object.entries(PAGES).map(([name, title]) => el("a", { href: `#page=${name}`, "aria-current": name === page() }, title)));
  const subject = [page(), picked("host"), picked("open")].join();
  if (subject === lastSubject) return;
  lastSubject = subject;
  document.body.dataset.page = page();
  for (const section of document.querySelector("main").children) {
    section.classList.toggle("elsewhere", !isOnPage(section));
    // What a section showed of one host must not pass for another's, even for a moment.
    if (section.id === "move") section.hidden = true;
    else section.replaceChildren();
  }
  scrollTo(0, 0);
}
addEventListener("hashchange", showPage);
showPage();

feed("holder", 10000, refreshHolder);
feed("status", 1000, refreshStatus);
feed("host", 2000, refreshHost);
feed("disk", 1000, refreshDisk);
feed("load", 1000, refreshLoad);
feed("alerts", 2000, refreshAlerts);
feed("rollouts", 1000, refreshRollouts);
feed("timeline", 2000, refreshTimeline);
feed("evacuations", 1000, refreshEvacuations);
feed("moves", 1000, refreshMoves);
feed("move", 1000, refreshMove);
feed("hosts", 3000, refreshHosts);
feed("standbys", 1000, refreshStandbys);
feed("capacity", 5000, refreshCapacity);
feed("vms", 2000, refreshVms);
feed("disks", 2000, refreshDisks);
feed("events", 2000, refreshEvents);

// Starts a feed, which is a polling loop, for each section. None asks for more than a page of disks, so what the
// dashboard costs follows the number of hosts and moves.

import { refreshDisks } from "./disks.js";
import { el, picked, picking, show } from "./dom.js";
import { feed } from "./feeds.js";
import { refreshHosts } from "./hosts.js";
import { refreshMove, refreshMoves } from "./moves.js";
import { refreshAlerts, refreshEvacuations, refreshStandbys, refreshStatus } from "./overview.js";

const search = document.getElementById("search");
search.addEventListener("input", () => location.replace(picking("disk", search.value)));

function showFilters() {
  if (search.value !== picked("disk")) search.value = picked("disk");
  const clear = { href: picking("host", ""), title: "Show every host's moves and disks" };
  show("filter", picked("host") && el("a.badge.accent", clear, `on ${picked("host")} ×`));
}
addEventListener("hashchange", showFilters);
showFilters();

feed("status", 1000, refreshStatus);
feed("alerts", 2000, refreshAlerts);
feed("evacuations", 1000, refreshEvacuations);
feed("moves", 1000, refreshMoves);
feed("move", 1000, refreshMove);
feed("hosts", 3000, refreshHosts);
feed("standbys", 1000, refreshStandbys);
feed("disks", 2000, refreshDisks);

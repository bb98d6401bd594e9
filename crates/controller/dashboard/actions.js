// The buttons with which an operator directs evacuations and rollouts. Hiding them from others is only a courtesy: the
// controller decides who may do what.

import { el, prose, show } from "./dom.js";
import { get, key, post } from "./feeds.js";
import { count, duration, size } from "./format.js";

const BLOCKED_SHOWN = 5;

const dialog = document.getElementById("dialog");
let mayChange = false;

export async function refreshHolder() {
  const { role, name } = await get("whoami");
  // Without TLS there are no roles, and only `tidewater dashboard --allow-changes` passes a change on.
  const before = mayChange;
  mayChange = role === "operator" || role === "maintainer" || (role === null && key !== null);
  show("holder", mayChange ? `${role ?? "operator"} ${name ?? ""}` : "read-only");
  if (mayChange !== before) refreshPage();
}

const refreshPage = () => dispatchEvent(new Event("hashchange"));

/** A button that runs `ACTIONS[action]` on `subject`, which is an evacuation's id, a host or a rack. */
export const button = (label, action, subject, name = subject) =>
  mayChange && el("button", { "data-action": action, "data-subject": subject, "data-name": name }, label);

/** Shows `message` with a button for each of `choices`. Resolves to the one that was chosen, or to "". */
function ask(title, message, choices = []) {
  const choice = (label, tone) => el(`button.${tone}`, { "data-choice": tone && label }, label);
  dialog.replaceChildren(el("div", el("h2", title), message, el("div.line", choice("Close", ""), choices.map((label) => choice(label, "accent")))));
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue), { once: true }));
}

/** Marks the failure of a request that could have changed nothing. */
const harmless = (error) => Promise.reject(Object.assign(error, { isHarmless: true }));

/** Says so if an evacuation is already handing the disks of one of `hosts` over, and returns whether one is. */
async function tellIfRunning(hosts, title) {
  const isEmptying = (it) => !it.ended_at && !it.is_preparing && !it.vm && !it.drive && !it.returns;
  const running = (await get("evacuations").catch(harmless)).filter(isEmptying);
  const host = hosts.find((host) => running.some((it) => it.hosts.includes(host)));
  if (host) await ask(title, el("p", `An evacuation of ${host} is already running. Pause or cancel it under Evacuations.`));
  return Boolean(host);
}

/** Shows the plan first, and starts nothing until the operator has agreed to it. */
async function evacuate(scope, title) {
  const plan = await post("evacuations", { ...scope, dry_run: true }).catch(harmless);
  if (await tellIfRunning(plan.hosts, title)) return;
  const work = `${count(plan.disks_left, "disk")} and ${count(plan.standbys_left, "standby")}`;
  const time = plan.seconds_left === null ? "" : `, in about ${duration(plan.seconds_left)}`;
  const message = [
    el("p", `This moves ${work} off ${count(plan.hosts.length, "host")}. It sends ${size(plan.bytes_remaining)}${time}.`),
    el("p", `It migrates ${count(plan.vms_left?.length ?? 0, "VM")}. A VM that Tidewater's libvirt service does not manage keeps running where it is.`),
    plan.blocked.slice(0, BLOCKED_SHOWN).map(({ disk, reason }) => el("p.warn", `${disk}: `, prose(reason))),
    plan.blocked.length > BLOCKED_SHOWN && el("p.warn", `In all, ${count(plan.blocked.length, "disk")} cannot move now.`),
    el("p.muted", "Evacuating cordons the hosts until you uncordon them. Preparing only copies ahead. It hands nothing over until you start it."),
  ];
  const choice = await ask(title, message, ["Prepare", "Evacuate"]);
  if (!choice) return;
  const ordered = await post("evacuations", { ...scope, prepare: choice === "Prepare" });
  // The controller answers with an evacuation that somebody has started while the plan was shown.
  if (choice === "Prepare" && !ordered.is_preparing) {
    await ask("Nothing was prepared", el("p.warn", "An evacuation is already running, and it hands the disks over."));
  }
}

/** The commands of a rollout end when it halts, so it may have nobody left to work for it. */
async function resumeRollout(id) {
  const path = `rollouts/${encodeURIComponent(id)}`;
  const { state, options, safeguards = {} } = await get(path, { brief: true }).catch(harmless);
  const flags = [options.exec && "--exec CMD", safeguards.check && "--check CMD", safeguards.migrate && "--migrate CMD"].filter(Boolean);
  const work = `\`tidewater rollout work ${id} ${flags.join(" ")}\``;
  const message = !flags.length
    ? "More hosts will be emptied and patched."
    : state === "halted"
      ? `More hosts will be emptied. But its workers have exited, so it then waits until you run ${work}.`
      : `More hosts will be emptied, and patched if its worker still runs. Otherwise run ${work}.`;
  if (await ask(`Resume rollout ${id}?`, el("p", prose(message)), ["Resume"])) await post(`${path}/resume`);
}

const direct = (id, verb) => post(`evacuations/${encodeURIComponent(id)}/${verb}`);

const confirming = (verb, label, warning) => async (id, name) => {
  if (await ask(`${label} of ${name}?`, el("p", warning), [label])) await direct(id, verb);
};

const ACTIONS = {
  "evacuate-host": (host) => evacuate({ hosts: [host] }, `Evacuate ${host}?`),
  "evacuate-rack": (rack) => evacuate({ racks: [rack] }, `Evacuate the rack ${rack}?`),
  pause: (id) => direct(id, "pause"),
  resume: (id) => direct(id, "resume"),
  "pause-rollout": (id) => post(`rollouts/${encodeURIComponent(id)}/pause`),
  "resume-rollout": resumeRollout,
  uncordon: async (host) => {
    const warning = el("p", "It takes new disks again. What has left it stays where it is.");
    if (await ask(`Uncordon ${host}?`, warning, ["Uncordon"])) await post(`hosts/${encodeURIComponent(host)}/uncordon`);
  },
  start: confirming("start", "Start the evacuation", "The hosts are cordoned, and their disks and VMs are handed over."),
  cancel: confirming("cancel", "Cancel the evacuation", "Its unfinished moves are aborted. What has already moved stays where it is, and its hosts stay cordoned until you uncordon them on their pages."),
};

let isActing = false;

document.addEventListener("click", async ({ target, detail }) => {
  // The second click of a double click would hit whatever has taken the first button's place.
  if (detail > 1) return;
  const { choice, action, subject, name } = target.dataset;
  if (choice !== undefined) dialog.close(choice);
  if (!action || isActing) return;
  isActing = true;
  await ACTIONS[action](subject, name).catch((error) => {
    const isRefusal = error.kind && error.kind !== "unavailable";
    const isUnknown = !isRefusal && !error.isHarmless;
    const caution = isUnknown && el("p", "It may still take effect. Look before you try again.");
    return ask(isUnknown ? "The outcome is unknown" : isRefusal ? "Refused" : "Nothing was done", [el("p.bad", prose(error.message)), caution]);
  });
  isActing = false;
  refreshPage();
});

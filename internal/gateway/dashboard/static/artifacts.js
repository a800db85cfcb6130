// The artifacts of a site, and one artifact's versions in all sites. Only the latter asks every site.
import { Poll } from "./api.js";
import { createElement, createLink, createRow, formatAge, formatNumber, getElement, patchChildren, setChildren, setText } from "./dom.js";

const listIntervalMillis = 3000;
const statusIntervalMillis = 3000;

const rolloutClasses = { failed: "bad", paused: "warning" };
const isActive = ({ state }) => ["running", "paused", "failed"].includes(state);

const getCountsClass = ({ total, current, refused = 0, failed }) => (refused + failed > 0 ? "bad" : current < total ? "warning" : "");

function describeCounts({ total, current, ...others }) {
  const parts = ["failed", "refused", "offline", "pending", "waiting"].filter((key) => others[key] > 0).map((key) => `${formatNumber(others[key])} ${key}`);
  return [`${formatNumber(current)} of ${formatNumber(total)} current`, ...parts].join(", ");
}

// followArtifacts lists the artifacts that site owns or is assigned, with the active rollouts of its own.
export function followArtifacts(site, selectedName, signal) {
  const [panel, path] = [getElement("artifacts-panel"), `sites/${encodeURIComponent(site)}`];
  if (getElement("artifact-scope").textContent !== site) panel.hidden = true;
  setText("artifact-scope", site);
  signal.addEventListener("abort", () => getElement("artifacts").classList.toggle("stale", !panel.hidden));
  let rollouts;
  const render = () => {
    const artifacts = list.value?.artifacts ?? [];
    if (artifacts.length > 0) rollouts ??= new Poll(`${path}/rollouts`, listIntervalMillis, signal, render);
    panel.hidden = artifacts.length === 0 && !list.error;
    getElement("artifacts").classList.toggle("stale", artifacts.length > 0 && !list.isFresh());
    setText("artifacts-note", list.error || (rollouts?.error ?? ""));
    const active = rollouts?.isFresh() ? rollouts.value.rollouts.filter(isActive) : [];
    setChildren("artifacts", artifacts.map(({ name, devices }) => {
      const rollout = active.find(({ artifact }) => artifact === name);
      return createLink({ site, artifact: name }, name === selectedName, {},
        createElement("strong", {}, name),
        createElement("span", { className: getCountsClass(devices) }, describeCounts(devices)),
        ...(rollout ? [createElement("small", { className: rolloutClasses[rollout.state] ?? "" }, `Rollout of ${describeRollout(rollout)}`)] : []));
    }));
  };
  const list = new Poll(`${path}/artifacts`, listIntervalMillis, signal, render);
}

const describeRollout = ({ version, state, wave, progress }) =>
  `${version}: ${state.replace("_", " ")}${isActive({ state }) ? `, wave ${wave} of ${progress.length}` : ""}`;

// followArtifact shows the artifact SITE/NAME until signal is aborted.
export function followArtifact(name, signal) {
  const data = getElement("artifact-data");
  if (getElement("artifact-name").textContent !== name) data.hidden = true;
  signal.addEventListener("abort", () => data.classList.add("stale"));
  setText("artifact-name", name);
  setText("artifact-error", "");
  const [origin, shortName = ""] = name.split("/").map(encodeURIComponent);
  const render = () => {
    data.hidden = !status.value;
    data.classList.toggle("stale", !status.isFresh());
    setText("artifact-error", !status.value ? status.error : status.isFresh() ? "" : `What follows may be out of date. ${status.error || "Waiting for the gateway."}`);
    if (!status.value) return;
    renderSites(status.value);
    const own = rollouts.isFresh() ? rollouts.value.rollouts.filter(({ artifact }) => artifact === name) : [];
    setText("rollouts-note", !rollouts.isFresh() ? `Unknown. ${rollouts.error}` : own.length === 0 ? "None." : "");
    patchChildren(getElement("rollouts"), own.map(createRollout));
  };
  const status = new Poll(`sites/${origin}/artifacts/${shortName}/peers?state=none`, statusIntervalMillis, signal, render);
  const rollouts = new Poll(`sites/${origin}/rollouts`, statusIntervalMillis, signal, render);
}

function renderSites({ artifact, devices, sites }) {
  const unknownCount = sites.filter(({ state }) => state === "unknown").length;
  setText("artifact-summary", describeCounts(devices) + (unknownCount > 0 ? `; ${unknownCount} of ${sites.length} sites unknown` : ""));
  setText("artifact-missing", devices.current < devices.total ? `kernwick artifacts status ${artifact} --missing names the devices that are not current.` : "");
  const getClass = (site) => (site.state === "unknown" ? "bad" : getCountsClass(site.devices) || (site.state === "synchronized" ? "" : "warning"));
  const getRank = (site) => ["bad", "warning", ""].indexOf(getClass(site));
  patchChildren(getElement("artifact-sites"), sites.toSorted((a, b) => getRank(a) - getRank(b)).map((site) => {
    const listVersions = (key) => site.versions?.filter((count) => count[key] > 0).map((count) => `${count.version} × ${formatNumber(count[key])}`).join(", ");
    const hasAnswered = site.state !== "unknown" || site.devices.total > 0;
    const details = [site.state !== "synchronized" && site.state, hasAnswered && describeCounts(site.devices), site.detail];
    return createRow(getClass(site), [
      ["", createLink({ site: site.site, artifact }, false, {}, site.site)],
      ["has", hasAnswered ? listVersions("held") || "none" : "unknown"],
      ["assigned", hasAnswered ? listVersions("assigned") || "none" : "unknown"],
      ["", details.filter(Boolean).join("; ")],
    ]);
  }));
}

function createRollout(rollout) {
  const notes = [
    `To ${rollout.to}, started ${formatAge(rollout.started_at)}.`, rollout.detail,
    rollout.unknown_sites && `No report from ${rollout.unknown_sites.join(", ")}.`,
  ];
  const waves = rollout.progress.map(({ selector, devices }, index) => createElement("li", {},
    createElement("progress", { max: Math.max(devices.total, 1), value: devices.current, ariaLabel: `Wave ${index + 1}` }),
    createElement("span", { className: index >= rollout.wave ? "muted" : devices.failed > 0 ? "bad" : "" },
      `Wave ${index + 1} (${selector ?? "all others"}): ${index >= rollout.wave ? "not started" : describeCounts(devices)}`)));
  return createElement("section", {},
    createElement("h4", { className: rolloutClasses[rollout.state] ?? "" }, describeRollout(rollout), createElement("span", { className: "muted" }, ` ${rollout.id}`)),
    ...notes.filter(Boolean).map((text) => createElement("p", { className: "muted" }, text)),
    createElement("ul", {}, ...waves));
}

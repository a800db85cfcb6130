// The selected message: its status, and the sources of its device grid and clearance.
import { followStream, Poll } from "./api.js";
import { followClearance } from "./clearance.js";
import { renderDevices } from "./devices.js";
import { createElement, createFacts, createMemberLink, createRow, formatAge, getElement, outcomeClasses, setChildren, setText } from "./dom.js";

const statusIntervalMillis = 1000;
const detailIntervalMillis = 2000;
const renderDelayMillis = 100;
const maxResultCount = 200;
// Over HTTP/1.1, all windows share six connections, and the streams of zones and clearances need them more.
const hasFewConnections = performance.getEntriesByType("navigation")[0]?.nextHopProtocol === "http/1.1";

// MessageView updates the page until signal is aborted. getZones returns the zones of a site, or undefined while they are unknown.
export class MessageView {
  #id; #signal; #getZones; #targetSite;
  #status; #members; #pendingPeers; #failedPeers;
  // #targets maps a site to the state of each target by its index.
  #targets = new Map();
  #isStreamCurrent = false;
  #hasClearance = false;
  #renderTimer;

  constructor({ id, targetSite, getZones }, signal) {
    [this.#id, this.#signal, this.#getZones, this.#targetSite] = [id, signal, getZones, targetSite];
    const path = `messages/${encodeURIComponent(id)}`;
    this.#status = new Poll(path, statusIntervalMillis, signal, this.#scheduleRender);
    this.#pendingPeers = new Poll(`${path}/peers?state=pending`, detailIntervalMillis, signal, this.#scheduleRender);
    followStream(`${path}/events?format=ranges`, signal, () => this.#handleEvent, () => {
      this.#isStreamCurrent = false;
      this.#scheduleRender();
    });
    getElement("clearance").hidden = true;
    this.#render();
  }

  #handleEvent = (name, data) => {
    if (name === "peers") {
      const states = this.#targets.get(data.site) ?? new Map();
      this.#targets.set(data.site, states);
      for (const [first, last] of data.ranges) {
        for (let index = first; index <= last; index++) states.set(index, data);
      }
    }
    this.#isStreamCurrent ||= name === "progress";
    this.#scheduleRender();
    return hasFewConnections && name === "progress" && (data.pending > 0 || data.outcome === "pending");
  };

  #scheduleRender = () => {
    this.#renderTimer ??= setTimeout(() => {
      this.#renderTimer = undefined;
      if (!this.#signal.aborted) this.#render();
    }, renderDelayMillis);
  };

  #render() {
    const status = this.#status.value;
    setText("message-id", this.#id);
    getElement("delivery-data").hidden = !status;
    if (!status) {
      setText("message-error", this.#status.error);
      return;
    }
    this.#startDependentSources(status);
    const sources = [this.#status, this.#members, this.#pendingPeers, this.#failedPeers].filter(Boolean);
    const isFresh = this.#isStreamCurrent && sources.every((source) => source.isFresh());
    const staleReason = sources.find((source) => source.error)?.error ?? "Waiting for the gateway.";
    setText("message-error", isFresh ? "" : `What follows may be out of date. ${staleReason}`);
    getElement("delivery-data").classList.toggle("stale", !isFresh);
    renderFacts(status);
    renderResults(status.failed_results ?? 0, this.#failedPeers);
    renderTargetSites(status, this.#targetSite);
    renderDevices({
      members: this.#members?.value?.members ?? [],
      targets: this.#targets.get(this.#targetSite) ?? new Map(),
      pendingPeers: this.#pendingPeers.value?.peers ?? [],
      subject: this.#targetSite === getSenderSite(status) ? status.subject : undefined,
    });
  }

  #startDependentSources(status) {
    const senderSite = getSenderSite(status);
    if (!this.#members && status.sites) {
      this.#targetSite = [this.#targetSite, senderSite, ...Object.keys(status.sites)].find((site) => Object.hasOwn(status.sites, site));
      const query = new URLSearchParams({ selector: `site=${this.#targetSite}`, include_removed: true });
      this.#members = new Poll(`members?${query}`, detailIntervalMillis, this.#signal, this.#scheduleRender);
    }
    if (status.failed_results > 0) {
      this.#failedPeers ??= new Poll(`messages/${encodeURIComponent(this.#id)}/peers?has_result=true&limit=${maxResultCount}`, detailIntervalMillis, this.#signal, this.#scheduleRender);
    }
    // The message that carries the payload of a closure ends before that closure, whose clearance is in the zone's tile.
    const isClosurePayload = status.sender === `${senderSite}/kernwick.closures`;
    if (!this.#hasClearance && !isClosurePayload && this.#getZones(senderSite)?.includes(status.subject)) {
      this.#hasClearance = true;
      followClearance({ messageID: this.#id, site: senderSite, zone: status.subject }, this.#signal);
      getElement("clearance").hidden = false;
    }
  }
}

const getSenderSite = (status) => status.sender.split("/")[0];

function renderFacts(status) {
  const facts = [
    ["Outcome", status.cause ? `${status.outcome}: ${status.cause}` : status.outcome, outcomeClasses[status.outcome]],
    ...(status.unverified_sites ? [["Unverified sites", status.unverified_sites.join(", "), outcomeClasses.pending]] : []),
    ...(status.unresolved_sites ? [["Unresolved sites, not counted", status.unresolved_sites.join(", "), outcomeClasses.pending]] : []),
    ["Required", `${status.required.delivered} of ${status.required.total}`],
    ["Threshold", String(status.threshold_count)],
    ["All targets", `${status.targets.delivered} of ${status.targets.total}`],
    status.failed_results > 0 && ["Failed in the application", String(status.failed_results), "bad"],
    ["Priority", status.priority],
    ["Size", `${status.size.toLocaleString("en")} B`],
    ["Subject", status.subject ?? "none"],
    ["Accepted", formatAge(status.accepted_at)],
    [status.expired ? "Expired" : "Expires", new Date(status.expires_at).toLocaleString()],
  ];
  setChildren("message-facts", createFacts(facts));
}

// renderResults takes the poll of the peers with a result, which is undefined until the status counts one.
function renderResults(failedCount, poll) {
  const peers = poll?.value?.peers.filter(({ result }) => result) ?? [];
  getElement("results-section").hidden = failedCount === 0;
  setText("results-count", peers.length < failedCount ? `${peers.length} of ${failedCount} shown` : String(failedCount));
  setChildren("results", peers.map(({ site, name, result }) => createRow("", [
    ["", createMemberLink(site, name)], ["code", result.code],
    ["", result.detail_omitted ? "Only the audit log has the detail." : result.detail ?? ""],
  ])));
}

function renderTargetSites(status, selected) {
  const select = getElement("target-site");
  if (select.matches(":focus") && select.value === selected) return;
  setChildren("target-site", Object.entries(status.sites ?? {}).map(([site, { targets }]) => {
    const missingCount = targets.total - targets.delivered;
    return createElement("option", { value: site }, missingCount > 0 ? `${site} (${missingCount} missing)` : site);
  }));
  select.value = selected;
}

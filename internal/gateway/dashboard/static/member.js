// One member: its state, its link, its artifacts and the messages that it lacks. The gateway asks for them only while this polls.
import { Poll } from "./api.js";
import { getGatewayTime } from "./clock.js";
import { describeCause } from "./devices.js";
import { createElement, createFacts, createLink, createRow, formatAge, formatBytes, formatCount, formatNumber, getElement, patchChildren, setText } from "./dom.js";

const pollIntervalMillis = 2000;
const expiryWarningDays = 30;
const lossWarningShare = 0.05;
const maxNamedSiteCount = 8;
const unknown = "unknown";

const leaseTexts = {
  withheld: "withheld: the site is held, or it is immobilized, lacks a closure or has not caught up",
  suspended: "suspended: it has been silent",
  unapproved: "none until it is approved",
  awaiting_key: "none until its earlier start is silent",
  duplicate: "none: several devices use its credentials",
  removed: "none: it is removed",
};

// followMember updates the page until signal is aborted. onSite receives the member's site.
export function followMember(name, signal, onSite) {
  const data = getElement("member-data");
  if (getElement("member-name").textContent !== name) {
    data.hidden = true;
    setText("member-blocks", "");
  }
  signal.addEventListener("abort", () => data.classList.add("stale"));
  setText("member-name", name);
  setText("member-error", "");
  const poll = new Poll(`members/${encodeURIComponent(name)}/report`, pollIntervalMillis, signal, () => {
    const report = poll.value;
    data.hidden = !report;
    data.classList.toggle("stale", !poll.isFresh());
    setText("member-error", !report ? poll.error : poll.isFresh() ? "" : `What follows may be out of date. ${poll.error || "Waiting for the gateway."}`);
    if (!report) return;
    patchChildren(getElement("member-facts"), createFacts([...listStateFacts(report), ...listLinkFacts(report), ...listIdentityFacts(report)]));
    setText("member-link-note", report.link_unknown ? `Its link is unknown: ${report.link_unknown}.` : "");
    renderArtifacts(report);
    renderPending(report);
    onSite(report.member.site);
  });
}

function listStateFacts({ member, lease }) {
  const connection = member.removed ? "removed" : member.connection;
  const position = member.zones.join(", ") || unknown;
  return [
    ["Connection", connection, { connected: "", unknown: "warning" }[connection] ?? "bad"],
    ["Relay", member.relay ?? unknown],
    ["Last seen", member.last_seen_at ? formatAge(member.last_seen_at) : unknown],
    member.position_lapsed ? ["Position", `${position} (lapsed)`, "bad"] : ["Position", position],
    ["Lease", describeLease(lease, member), lease.state === "granted" ? "" : "warning"],
    member.storage_failed && ["Disk", "full or failing", "bad"],
    member.immobilized && ["Immobilized", describeImmobilization(member.immobilized), "warning"],
    member.removed && (member.off_site ? ["Off site", "declared, so it blocks no zone"] : ["Off site", "not declared, so a robot blocks every zone; other devices block none", "bad"]),
  ];
}

function describeImmobilization({ caller, reason, until }) {
  return `by ${caller} until ${new Date(until).toISOString().slice(0, 19).replace("T", " ")} UTC: ${reason}`;
}

function describeLease({ state, age_ms: ageMillis = 0 }, member) {
  if (state === "granted") return `granted, age ${(ageMillis / 1000).toFixed(1)} s`;
  return state === "parked" ? `parked: ${member.parked.reason}` : leaseTexts[state] ?? state;
}

function formatBitRate(bytesPerSecond) {
  const kilobits = bytesPerSecond * 8 / 1000;
  return kilobits >= 1000 ? `${(kilobits / 1000).toFixed(1)} Mbit/s` : `${kilobits.toFixed(1)} kbit/s`;
}

function listLinkFacts({ link, link_unknown: unknownReason, member }) {
  if (!link && !unknownReason) return [];
  if (!link?.responsive) return [["Round trip", link ? "no answer" : unknown, link ? "bad" : ""], ["Loss", unknown], ["Rate", unknown]];
  const lossShare = link.lost_packets / Math.max(link.sent_packets, 1);
  const limit = member.capabilities ? ` of ${formatBitRate(member.capabilities.bytes_per_second)}` : "";
  return [
    ["Round trip", `${link.round_trip_ms.toFixed(1)} ms (base ${link.base_round_trip_ms.toFixed(1)} ms)`],
    [`Loss in ${Math.round(link.loss_period_ms / 1000)} s`, `${(100 * lossShare).toFixed(1)}% of ${formatCount(link.sent_packets, "packet")}`, lossShare >= lossWarningShare ? "warning" : ""],
    ["Rate", formatBitRate(link.bytes_per_second) + limit],
  ];
}

function listIdentityFacts({ member, certificate_expires_at: expiresAt }) {
  const remainingDays = Math.floor((Date.parse(expiresAt) - getGatewayTime()) / 86_400_000);
  const labels = Object.entries(member.labels).map(([key, value]) => `${key}=${value}`).join(", ");
  return [
    ["Software", member.version ?? "unknown: never started"],
    ["Certificate expires", expiresAt ? `${expiresAt.slice(0, 10)}, in ${formatCount(remainingDays, "day")}` : unknown, remainingDays < expiryWarningDays ? "warning" : ""],
    ["Site and class", `${member.site}, ${member.class}`],
    labels && ["Labels", labels],
  ];
}

function renderArtifacts({ member, artifacts, artifacts_unknown: unknownReason }) {
  getElement("member-artifact-table").hidden = artifacts.length === 0;
  setText("member-artifacts-note", unknownReason ? `Artifacts may be missing here: ${unknownReason}` : artifacts.length === 0 ? "None is assigned to it." : "");
  patchChildren(getElement("member-artifacts"), artifacts.map((state) => {
    const details = [state.state, state.cause ? describeCause(state.cause, state.detail) : state.detail, state.unverified && `Unverified: ${state.unverified}`];
    return createRow({ current: "", pending: "warning" }[state.state] ?? "bad", [
      ["", createLink({ site: member.site, artifact: state.artifact }, false, {}, state.artifact)],
      ["has", state.has ?? "none"], ["assigned", state.assigned], ["", details.filter(Boolean).join(". ")],
    ]);
  }));
}

function createProgress({ size, progress }) {
  if (!progress) return formatBytes(size);
  const { done_bytes: value, total_bytes: max, delta } = progress;
  return createElement("label", {}, createElement("progress", { max, value }), ` ${formatBytes(value)} of ${formatBytes(max)}${delta ? " (delta)" : ""}`);
}

function createPendingRow(site, sender, message, sequenceByID) {
  const blocker = sequenceByID.has(message.blocked_by) ? `#${sequenceByID.get(message.blocked_by)}` : message.blocked_by;
  return createRow(message.priority === "safety" ? "warning" : "", [
    ["", createLink({ site, message: message.id, target: site }, false, {}, `${sender} #${message.sequence}`)],
    ["", [message.priority, message.subject].filter(Boolean).join(" · ")],
    ["", formatAge(message.accepted_at)],
    ["", describeCause(message.cause, message.cause === "blocked" ? blocker : message.detail)],
    ["", createProgress(message)],
  ]);
}

function formatRange(minCount, maxCount) {
  return minCount === maxCount ? formatNumber(minCount) : `${formatNumber(minCount)} to ${formatNumber(maxCount)}`;
}

const describeSites = (names) => (names.length > maxNamedSiteCount ? `${names.length} sites` : names.join(", "));

function renderPending({ member, pending: { senders, unknown_sites: unknownSites } }) {
  const sumCounts = (key) => senders.reduce((sum, sender) => sum + sender[key], 0);
  setText("member-pending-count", senders.length === 0 ? "" : formatRange(sumCounts("min_count"), sumCounts("max_count")) + (unknownSites ? ", or more" : ""));
  setText("member-pending-unknown", unknownSites ? `Unknown: the messages from ${describeSites(unknownSites)}. These sites do not answer, or are outside the token.` : "");
  setText("member-pending-note", senders.length === 0 && !unknownSites ? "No message is pending. Refused and expired ones are not listed." : "");
  getElement("member-pending-table").hidden = senders.length === 0;
  patchChildren(getElement("member-pending"), senders.flatMap(({ sender, messages, next, min_count: minCount, max_count: maxCount }) => {
    const sequenceByID = new Map(messages.map(({ id, sequence }) => [id, sequence]));
    const rows = messages.map((message) => createPendingRow(member.site, sender, message, sequenceByID));
    const summary = `${sender} has ${formatRange(minCount, maxCount)} in all. kernwick members show ${member.name} --all lists them.`;
    return next ? [...rows, createElement("tr", { className: "muted" }, createElement("td", { colSpan: 5 }, summary))] : rows;
  }));
}

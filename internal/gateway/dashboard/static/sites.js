// The sites and their quorum health.
import { createElement, createLink, formatCount, getElement, setChildren, setText } from "./dom.js";

const usualOfflineShare = 0.02;

function listProblems(site) {
  if (!site.quorum) return [{ severity: "bad", text: "no quorum, or cut off from this gateway" }];
  const describeVoters = (text, isAffected) => {
    const names = site.voters.filter(isAffected).map((voter) => voter.name);
    return names.length > 0 && { severity: "warning", text: `${text}: ${names.join(", ")}` };
  };
  const offlineCount = site.members - site.connected - (site.connection_unknown ?? 0);
  return [
    site.phase_reason && { severity: "bad", text: `${site.phase}, so no robot moves and no zone is clear: ${site.phase_reason}` },
    site.positions_stale && { severity: "bad", text: "positions are stale, so their robots count as being in every zone" },
    site.unknown_positions > 0 && { severity: "bad", text: `${formatCount(site.unknown_positions, "robot")} without a position, counted as being in every zone` },
    site.removed_robots > 0 && { severity: "bad", text: `${formatCount(site.removed_robots, "robot")} removed but not declared off site, so no zone is clear` },
    site.duplicate_identities && { severity: "bad", text: `several devices use the credentials of ${site.duplicate_identities.join(", ")}` },
    site.incompatible_relays &&
      { severity: "bad", text: `refused for another relay protocol version: ${site.incompatible_relays.map((relay) => relay.name).join(", ")}` },
    offlineCount > site.members * usualOfflineShare &&
      { severity: offlineCount >= site.connected ? "bad" : "warning", text: `${offlineCount} of ${site.members} members are offline` },
    describeVoters("voters that the leader does not hear", (voter) => !voter.reachable),
    describeVoters("voters with a full or failing disk", (voter) => voter.reachable && voter.storage_failed),
    describeVoters("voters that may still lack data", (voter) => voter.reachable && voter.recovering),
    site.audit?.failing && { severity: "warning", text: "the audit log cannot be written" },
    site.audit?.truncated && { severity: "warning", text: "max_audit_size is deleting audit events early" },
  ].filter(Boolean);
}

function describeSite(site) {
  if (!site.quorum) return `${site.name}: no answer`;
  const reachableCount = site.voters.filter((voter) => voter.reachable).length;
  const unknown = site.connection_unknown ? `, ${site.connection_unknown} not known yet` : "";
  const parked = site.parked ? `, ${formatCount(site.parked, "robot")} parked` : "";
  const suspended = site.suspended_leases ? `, ${formatCount(site.suspended_leases, "lease")} suspended` : "";
  return `${site.name}: ${reachableCount} of ${site.voters.length} voters, leader ${site.leader}, ${site.connected} of ${site.members} members connected${unknown}${parked}${suspended}`;
}

// createZoneBadges never says that a zone is clear, because the list of sites has no validity.
function createZoneBadges({ closed_zones: closed = [], blocked_zones: blocked = [] }) {
  return [[closed, "closed"], [blocked, "blocked"]].filter(([zones]) => zones.length > 0).flatMap(([zones, state]) =>
    [" ", createElement("small", { className: state, title: `${state}: ${zones.join(", ")}` }, `${zones.length} ${state}`)]);
}

export function renderSites(poll, selectedName) {
  getElement("sites-panel").classList.toggle("stale", !poll.isFresh());
  const sites = poll.value?.sites ?? [];
  const selected = sites.find((site) => site.name === selectedName);
  const quorumCount = sites.filter((site) => site.quorum).length;
  setText("site-summary", selected ? `${quorumCount} of ${sites.length} with a quorum · ${describeSite(selected)}` : "");
  setChildren("sites", sites.map((site) => {
    const severity = listProblems(site)[0]?.severity ?? "";
    return createLink({ site: site.name }, site === selected, { className: severity, title: describeSite(site) },
      severity ? `${site.name} !` : site.name, ...createZoneBadges(site));
  }));
  const problems = sites.flatMap((site) => listProblems(site).map((problem) => ({ ...problem, site: site.name })));
  problems.sort((a, b) => (b.severity === "bad") - (a.severity === "bad"));
  setChildren("site-problems", problems.map(({ site, severity, text }) => createElement("li", { className: severity }, `${site}: ${text}`)));
}

// The grid of one site's devices by zone and state, and the table of those that are missing.
import { createElement, createMemberLink, createRow, formatAge, getElement, patchChildren, setChildren, setText } from "./dom.js";

const wideZoneDeviceCount = 100;
const sparseSiteDeviceCount = 80;
const noZone = "No position";

const causes = {
  unreachable: "Unreachable: no relay has a link to it",
  decoder_unavailable: "Its decoder gives no verdict",
  application_blocked: "Its application cannot take a message",
  storage_full: "Its disk is full or failing",
  blocked: "Waiting for an earlier message",
  transferring: "Receiving the payload",
  site_unreachable: "Its site does not answer",
  version: "Refused: it cannot use this message",
  expired: "Expired before it confirmed",
  removed: "Removed from the fleet",
  site_behind: "Its site does not have the assignment yet",
  site_held: "Its site is held",
  admission_lost: "It may have a rollout's version from before a recovery",
  restarted: "It has restarted, and not confirmed again",
  duplicate_identity: "Several devices use its credentials",
};

// describeCause accepts a cause that is absent or of a later release.
export function describeCause(cause, detail) {
  const text = cause ? causes[cause] ?? cause : "No known fault";
  return detail ? `${text} (${detail})` : text;
}

// describeTargetCause falls back on the member's connection if the page of pending peers does not reach this device.
function describeTargetCause(member, target, peer) {
  const memberCause = member.connection === "unreachable" ? "unreachable" : member.storage_failed && "storage_full";
  const cause = target.reason ?? peer?.cause ?? memberCause;
  return describeCause(cause, cause === "blocked" ? peer.blocked_by : target.detail);
}

// renderDevices takes the site's members, the state of each target by its index, and the pending peers.
export function renderDevices({ members, targets, pendingPeers, subject }) {
  const peers = new Map(pendingPeers.map((peer) => [peer.name, peer]));
  const listed = new Set(members.map((member) => member.index));
  // A removed member whose name was enrolled again is not listed, but may be a target.
  const unlisted = [...targets.keys()].filter((index) => members.length > 0 && !listed.has(index))
    .map((index) => ({ index, name: `a replaced device (index ${index})`, zones: [] }));
  const devices = [...members.filter((member) => !member.removed || targets.has(member.index)), ...unlisted].map((member) => {
    const target = targets.get(member.index);
    const isMissing = target !== undefined && target.state !== "delivered";
    return { ...member, state: target?.state ?? "untargeted", required: target?.required, cause: isMissing ? describeTargetCause(member, target, peers.get(member.name)) : "" };
  });
  renderMissing(devices.filter((device) => device.cause));
  renderZones(devices, subject);
}

function renderMissing(missing) {
  missing.sort((a, b) => b.required - a.required);
  getElement("missing-section").hidden = missing.length === 0;
  setText("missing-count", String(missing.length));
  patchChildren(getElement("missing"), missing.map((device) => createRow(device.required ? "warning" : "", [
    ["", device.site ? createMemberLink(device.site, device.name) : device.name],
    ["", device.zones.join(", ") || "unknown"], ["required", device.required ? "yes" : "no"], ["", device.cause],
    ["", device.last_seen_at ? formatAge(device.last_seen_at) : "unknown"],
  ])));
}

function renderZones(devices, subject) {
  const placements = devices.flatMap((device) => {
    if (device.zones.length > 0) return device.zones.map((zone) => ({ zone, device }));
    return device.state === "untargeted" ? [] : [{ zone: noZone, device }];
  });
  const getRank = (zone) => (zone === subject ? 0 : zone === noZone ? 2 : 1);
  const zones = [...Map.groupBy(placements, ({ zone }) => zone)];
  zones.sort(([a], [b]) => getRank(a) - getRank(b) || a.localeCompare(b, "en", { numeric: true }));
  getElement("zones").classList.toggle("sparse", placements.length <= sparseSiteDeviceCount);
  setChildren("zones", zones.map(([zone, inZone]) => createZone(zone, inZone.map(({ device }) => device), zone === subject)));
}

function createZone(name, devices, isSubject) {
  const targetCount = devices.filter((device) => device.state !== "untargeted").length;
  const deliveredCount = devices.filter((device) => device.state === "delivered").length;
  const className = ["zone", isSubject && "subject", devices.length > wideZoneDeviceCount && "wide"].filter(Boolean).join(" ");
  devices.sort((a, b) => (a.state === "untargeted") - (b.state === "untargeted"));
  const cells = devices.map((device) => createElement("i", { className: `cell ${device.state}`, title: `${device.name}: ${device.cause || device.state}` }));
  return createElement("section", { className },
    createElement("h4", {}, name, createElement("span", { className: deliveredCount < targetCount ? "warning" : "muted" }, `${deliveredCount} of ${targetCount}`)),
    createElement("div", {}, ...cells));
}

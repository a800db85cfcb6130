// The zones of a site. Only a closed zone can be green, and only while its result is provably fresh.
import { Poll } from "./api.js";
import { describeClearance } from "./clearance.js";
import { createElement, createMemberLink, formatAge, formatCount, getElement, patchChildren, setChildren, setText } from "./dom.js";
import { followValidStates } from "./validity.js";

// The order of the keys is that of the tiles.
const titles = { "not-clear": "CLOSED, NOT\u00a0CLEAR", clear: "CLOSED, CLEAR", open: "OPEN", unknown: "UNKNOWN" };

const membersIntervalMillis = 2000;
// A longer list scrolls, and says how long it is.
const maxShortListLength = 8;

const getVerdict = ({ closed, clear }) => (closed !== true ? "open" : clear === true ? "clear" : "not-clear");

export function followZones(site, signal) {
  let zones = [];
  let isKnown = false;
  // The members are polled from the first blocking robot on.
  let members;
  const describeRobot = (name) => {
    members ??= new Poll(`members?${new URLSearchParams({ selector: `site=${site}` })}`, membersIntervalMillis, signal, () => {});
    const member = members.isFresh() && members.value.members.find((candidate) => candidate.name === name);
    const faults = [
      member?.connection === "unreachable" && `unreachable, ${member.last_seen_at ? `last seen ${formatAge(member.last_seen_at)}` : "last seen at an unknown time"}`,
      member?.storage_failed && "its disk is full or failing",
    ].filter(Boolean);
    return faults.length > 0 ? ` (${faults.join("; ")})` : "";
  };
  setText("zone-scope", site);
  followValidStates(`sites/${encodeURIComponent(site)}/zones/events`, signal, {
    eventName: "zones",
    showState(state) {
      const getRank = (zone) => Object.keys(titles).indexOf(getVerdict(zone));
      if (!isKnown) setText("zone-changes", "");
      announceChanges(isKnown ? zones : [], state.zones);
      isKnown = true;
      showBlockedZones(site, state.zones);
      zones = state.zones.toSorted((a, b) => getRank(a) - getRank(b));
      setText("zones-note", zones.length === 0 ? "This site has no zones." : "");
      const tiles = zones.map((zone) => createTile(zone.zone, getVerdict(zone), zone.closed ? listDetails(site, zone, describeRobot) : []));
      patchChildren(getElement("zone-states"), tiles);
    },
    showUnknown(reason) {
      isKnown = false;
      setText("zone-changes", zones.length > 0 ? "Every zone: UNKNOWN." : "");
      showBlockedZones(site, []);
      setText("zones-note", `${reason} Treat every zone as not clear.`);
      setChildren("zone-states", zones.map(({ zone }) => createTile(zone, "unknown", [])));
    },
  });
}

// announceChanges tells a screen reader only the verdicts that have changed, since the tiles' ages change every second.
function announceChanges(previousZones, zones) {
  const previousVerdicts = new Map(previousZones.map((zone) => [zone.zone, getVerdict(zone)]));
  const changed = zones.filter((zone) => getVerdict(zone) !== (previousVerdicts.get(zone.zone) ?? "open"));
  if (changed.length > 0) setText("zone-changes", changed.map((zone) => `${zone.zone}: ${titles[getVerdict(zone)]}.`).join(" "));
}

// showBlockedZones repeats a verdict on the page of a blocking robot, since a narrow screen has no room for both that page and the tiles.
function showBlockedZones(site, zones) {
  const name = getElement("member-name").textContent;
  const blocked = zones.filter((zone) => getVerdict(zone) === "not-clear" && zone.blocking?.some((robot) => [robot.name, `${site}/${robot.name}`].includes(name)));
  setText("member-blocks", blocked.length > 0 ? `It blocks ${blocked.map(({ zone }) => zone).join(", ")}: ${titles["not-clear"]}.` : "");
}

// linkRobot turns the name with which a line about a robot begins into a link.
function linkRobot(site, line) {
  const [name] = line.split(" ", 1);
  return [createMemberLink(site, name), line.slice(name.length)];
}

// createList takes the content of each item.
function createList(lines, noun) {
  const isLong = lines.length > maxShortListLength;
  const list = createElement("ul", { className: isLong ? "long" : "" }, ...lines.map((content) => createElement("li", {}, ...content)));
  return isLong ? [list, createElement("small", {}, `${formatCount(lines.length, noun)} in all. Scroll the list.`)] : [list];
}

function listDetails(site, zone, describeRobot) {
  const { reason, details } = describeClearance(zone, "the closure", describeRobot);
  const holders = (zone.holders ?? []).map((holder) => {
    const closure = holder.closure_id ? ` (closure ${holder.closure_id})` : "";
    return `Held by ${holder.name}${closure}, ${formatAge(holder.closed_at)}${holder.reason ? `: ${holder.reason}` : ""}`;
  });
  return [createElement("p", {}, reason), ...createList(details.map((line) => linkRobot(site, line)), "robot"), ...createList(holders.map((line) => [line]), "holder")];
}

function createTile(name, verdict, details) {
  return createElement("section", { className: verdict }, createElement("h3", {}, `${name} `, createElement("strong", {}, titles[verdict])), ...details);
}

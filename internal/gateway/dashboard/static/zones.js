// The zones of a site. Only a closed zone can be green, and only while its result is provably fresh.
import { describeClearance } from "./clearance.js";
import { createElement, formatAge, setChildren, setText } from "./dom.js";
import { followValidStates } from "./validity.js";

// The order of the keys is that of the tiles.
const titles = { "not-clear": "CLOSED, NOT\u00a0CLEAR", clear: "CLOSED, CLEAR", open: "OPEN", unknown: "UNKNOWN" };

const getVerdict = ({ closed, clear }) => (closed !== true ? "open" : clear === true ? "clear" : "not-clear");

export function followZones(site, signal) {
  let zones = [];
  setText("zone-scope", site);
  followValidStates(`sites/${encodeURIComponent(site)}/zones/events`, signal, {
    eventName: "zones",
    showState(state) {
      const getRank = (zone) => Object.keys(titles).indexOf(getVerdict(zone));
      zones = state.zones.toSorted((a, b) => getRank(a) - getRank(b));
      setText("zones-note", zones.length === 0 ? "This site has no zones." : "");
      setChildren("zone-states", zones.map((zone) => createTile(zone.zone, getVerdict(zone), zone.closed ? listDetails(zone) : [])));
    },
    showUnknown(reason) {
      setText("zones-note", `${reason} Treat every zone as not clear.`);
      setChildren("zone-states", zones.map(({ zone }) => createTile(zone, "unknown", [])));
    },
  });
}

function listDetails(zone) {
  const { reason, details } = describeClearance(zone);
  const holders = (zone.holders ?? []).map((holder) => `Held by ${holder.name}, ${formatAge(holder.closed_at)}${holder.reason ? `: ${holder.reason}` : ""}`);
  const createList = (lines) => createElement("ul", {}, ...lines.map((text) => createElement("li", {}, text)));
  return [createElement("p", {}, reason), createList(details), createList(holders)];
}

function createTile(name, verdict, details) {
  return createElement("section", { className: verdict }, createElement("h3", {}, `${name} `, createElement("strong", {}, titles[verdict])), ...details);
}

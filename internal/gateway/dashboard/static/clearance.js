// The clearance banner. It shows a result only while that result is provably fresh.
import { createElement, formatCount, getElement, setChildren, setText } from "./dom.js";
import { followValidStates } from "./validity.js";

const finalCauses = {
  subject_mismatch: "The subject of this message is another zone.",
  not_safety: "Only a message with the priority safety can clear a zone.",
  unresolved_sites: "Another site that the message may require has not answered.",
  wrong_site: "Only a sender of the zone's own site can clear it.",
  superseded: "A later message on this zone supersedes this one.",
  expired: "This message has expired. Publish the closure again.",
  history_lost: "The ledger has lost history. Send the positions and publish the closure again.",
};
const messageCauses = {
  ...finalCauses,
  positions_stale: "Positions are stale. Check the position feed.",
  held: "The site is held until an operator resumes it.",
  halted: "The ledger of the site is halted until an operator recovers it.",
  ledger_distant: "The site's ledger is too far from this gateway for a current answer. Use a gateway of that site.",
  possible_fork: "A voter and robots of the site are silent. Reconnect or replace the voter.",
};
const robotCauses = {
  pending: "has not confirmed",
  refused: "has refused it",
  not_targeted: "is not a target of this message",
  not_applied: "has not applied the message",
  restarted: "has restarted and not confirmed again",
  duplicate: "shares its credentials with another device",
  unsupported: "does not read zone state, and the closure has no payload",
  removed: "is removed, but not declared off site",
  positions_stale: "has a lapsed position, so it may be here",
  unknown_position: "has no position, so it may be here",
};
const positionCauses = ["positions_stale", "unknown_position"];

// followClearance shows the clearance of zone until signal is aborted, and "unknown" from then on.
export function followClearance({ messageID, site, zone }, signal) {
  // Sites may have zones of the same name.
  const label = `${site} · ${zone}`;
  followValidStates(`messages/${encodeURIComponent(messageID)}/clearance/events?${new URLSearchParams({ zone })}`, signal, {
    eventName: "clearance",
    isFinal: ({ cause }) => Object.hasOwn(finalCauses, cause),
    showUnknown: (reason) => showVerdict("unknown", `${label} UNKNOWN`, "Treat the zone as not clear.", [reason]),
    showState(clearance) {
      const { reason, details } = describeClearance(clearance, "this message");
      if (clearance.clear === true) showVerdict("clear", `${label} CONFIRMED`, reason, ["That clears the zone only if this message is a closure.", ...details]);
      else showVerdict("not-clear", `${label} NOT\u00a0CLEAR`, reason, details);
    },
  });
}

// describeClearance lists the blocking robots first. describeRobot returns a suffix for the line of each.
export function describeClearance({ clear, total, blocking, cause, immobilized = [], parked = [], stopped = [] }, subject, describeRobot = () => "") {
  const exceptions = [
    ...immobilized.map(({ name, caller, reason }) => `${name} counts because ${caller} declared it immobilized: ${reason}`),
    ...parked.map(({ name, caller, reason }) => `${name} counts because ${caller ? `${caller} parked it` : "it is parked"}: ${reason}`),
    ...stopped.map(({ name, cause }) =>
      `${name} ${positionCauses.includes(cause) ? "counts only because it cannot move; its position is not valid" : "has not confirmed, and counts only by its stop guarantee"}`),
  ];
  if (clear === true) {
    const reason = exceptions.length > 0
      ? `With ${formatCount(exceptions.length, "exception")}. Every other robot in the zone has ${subject}.`
      : `Every robot in the zone has ${subject} (${formatCount(total, "robot")}).`;
    return { reason, details: exceptions };
  }
  const reason = cause ? messageCauses[cause] ?? cause : `Blocked by ${formatCount(blocking.length, "robot")}; ${total} in the zone.`;
  return { reason, details: [...blocking.map((robot) => `${robot.name} ${robotCauses[robot.cause] ?? robot.cause}${describeRobot(robot.name)}`), ...exceptions] };
}

function showVerdict(verdict, title, reason, details) {
  getElement("clearance").dataset.verdict = verdict;
  setText("verdict", title);
  setText("verdict-reason", reason);
  setChildren("verdict-robots", details.map((text) => createElement("li", {}, text)));
}

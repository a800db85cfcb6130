// The clearance banner. It shows a result only while that result is provably fresh.
import { followStream } from "./api.js";
import { startStopwatch } from "./clock.js";
import { createElement, formatCount, getElement, setChildren, setText } from "./dom.js";

// The banner changes this long before a result lapses, to allow for a late timer and for painting.
const safetyMarginMillis = 100;
// A single timeout would not count the time for which the computer sleeps.
const lapseCheckIntervalMillis = 40;

const finalCauses = {
  subject_mismatch: "The subject of this message is another zone.",
  superseded: "A later message on this zone supersedes this one.",
  expired: "This message has expired. Publish the closure again.",
  history_lost: "The ledger has lost history. Send the positions and publish the closure again.",
};
const messageCauses = { ...finalCauses, positions_stale: "Positions are stale. Check the position feed." };
const robotCauses = {
  pending: "has not confirmed",
  refused: "will never confirm this message",
  not_targeted: "is not a target of this message",
  not_applied: "has not applied the message",
  restarted: "has restarted and not confirmed again",
  removed: "is removed, but still positioned here",
  unknown_position: "has no position, so it may be here",
};

// followClearance shows the clearance of zone until signal is aborted, and "unknown" from then on.
export function followClearance({ messageID, site, zone }, signal) {
  // Sites may have zones of the same name.
  const label = `${site} · ${zone}`;
  let lapseTimer;
  const showUnknown = (reason) => {
    clearInterval(lapseTimer);
    showVerdict("unknown", `${label} UNKNOWN`, "Treat the zone as not clear.", [reason]);
  };
  const handleConnect = () => {
    const getRemainingMillis = createValidityClock();
    return (name, clearance) => {
      if (name !== "clearance" && name !== "heartbeat") return;
      clearInterval(lapseTimer);
      if (!Object.hasOwn(finalCauses, clearance.cause)) {
        const remainingMillis = getRemainingMillis(clearance) - safetyMarginMillis;
        if (!(remainingMillis > 0)) throw new Error(`the clearance lapsed ${-remainingMillis} ms ago`);
        const getAge = startStopwatch();
        lapseTimer = setInterval(() => {
          if (getAge() >= remainingMillis) showUnknown("The gateway has not renewed its answer.");
        }, lapseCheckIntervalMillis);
      }
      showResult(label, clearance);
    };
  };
  showUnknown("Waiting for the gateway.");
  signal.addEventListener("abort", () => showUnknown("This page is not updating."));
  const path = `messages/${encodeURIComponent(messageID)}/clearance/events?${new URLSearchParams({ zone })}`;
  followStream(path, signal, handleConnect, showUnknown);
}

// createValidityClock must be called before the request is sent. An event may wait in any buffer, so its arrival
// proves nothing. It was written elapsed_ms after the gateway got the request, and thus no earlier than that long after this call.
function createValidityClock() {
  const getElapsedMillis = startStopwatch();
  // If the gateway's clock runs fast, events seem to arrive before they were written. That lead is taken off.
  let leadMillis = 0;
  return ({ elapsed_ms: writtenAt = 0, valid_for_ms: validFor = 0 }) => {
    const now = getElapsedMillis();
    leadMillis = Math.max(leadMillis, writtenAt - now);
    return writtenAt - leadMillis + validFor - now;
  };
}

function showResult(label, { clear, total, blocking, cause, immobilized = [] }) {
  const overrides = immobilized.map(({ name, caller, reason }) => `${name} has not confirmed, but ${caller} declared it immobilized: ${reason}`);
  if (clear === true) {
    const reason = overrides.length > 0
      ? `With ${formatCount(overrides.length, "override")}. Every other robot in the zone has the closure.`
      : `Every robot in the zone has the closure (${formatCount(total, "robot")}).`;
    showVerdict("clear", `${label} CLEAR`, reason, overrides);
    return;
  }
  const reason = cause ? messageCauses[cause] ?? cause : `Blocked by ${formatCount(blocking.length, "robot")}; ${total} in the zone.`;
  const blockers = blocking.map((robot) => `${robot.name} ${robotCauses[robot.cause] ?? robot.cause}`);
  showVerdict("not-clear", `${label} NOT CLEAR`, reason, [...blockers, ...overrides]);
}

function showVerdict(verdict, title, reason, details) {
  getElement("clearance").dataset.verdict = verdict;
  setText("verdict", title);
  setText("verdict-reason", reason);
  setChildren("verdict-robots", details.map((text) => createElement("li", {}, text)));
}

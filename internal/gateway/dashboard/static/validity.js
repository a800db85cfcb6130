// Streams of states that hold only for a period.
import { followStream, Problem } from "./api.js";
import { startStopwatch } from "./clock.js";

// The page changes this long before a result lapses, to allow for a late timer and for painting.
const safetyMarginMillis = 100;
// A single timeout would not count the time for which the computer sleeps.
const lapseCheckIntervalMillis = 40;
// A state must last until the next heartbeat, even if that is a little late.
const heartbeatIntervalMillis = 250;
const jitterMillis = 100;

// followValidStates calls showState for each state that is still valid, and showUnknown whenever none is.
export function followValidStates(path, signal, { eventName, showState, showUnknown, isFinal = () => false }) {
  let lapseTimer;
  const endValidity = (reason) => {
    clearInterval(lapseTimer);
    showUnknown(reason);
  };
  const handleConnect = () => {
    const getRemainingMillis = createValidityClock();
    let hasLapsed = false;
    let isFirstState = true;
    return (name, state) => {
      if (name !== eventName && name !== "heartbeat") return;
      // The time for which a request has waited shortens every state of its stream.
      if (hasLapsed) throw new Problem("The gateway has not renewed its answer in time.");
      clearInterval(lapseTimer);
      if (!isFinal(state)) {
        const remainingMillis = getRemainingMillis(state) - safetyMarginMillis;
        // The delay of the first state recurs in all later ones. If they would lapse between heartbeats, the verdict would blink.
        const isDelayed = state.valid_for_ms - safetyMarginMillis - remainingMillis > jitterMillis;
        const minMillis = isFirstState && isDelayed ? heartbeatIntervalMillis + jitterMillis : 0;
        if (!(remainingMillis > minMillis)) throw new Problem("The gateway's answers arrive too late to be current. Use a faster link or a nearer gateway.");
        isFirstState = false;
        const getAge = startStopwatch();
        lapseTimer = setInterval(() => {
          hasLapsed = getAge() >= remainingMillis;
          if (hasLapsed) endValidity("The gateway has not renewed its answer.");
        }, lapseCheckIntervalMillis);
      }
      showState(state);
    };
  };
  endValidity("Waiting for the gateway.");
  signal.addEventListener("abort", () => endValidity("This page is not updating."));
  followStream(path, signal, handleConnect, endValidity);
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

// startStopwatch returns a function that gives the milliseconds since this call. The monotonic
// clock may stop while the computer sleeps and the wall clock may step back, so the larger value counts.
export function startStopwatch() {
  const monotonicStart = performance.now();
  const wallStart = Date.now();
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

// getGatewayTime returns the wall time of the gateway, on which the times in its answers are, in milliseconds.
export let getGatewayTime = () => Date.now();

export function recordGatewayTime(dateHeader) {
  const offset = Date.parse(dateHeader) - performance.now();
  if (!Number.isNaN(offset)) getGatewayTime = () => performance.now() + offset;
}

// sleep also ends when signal is aborted.
export function sleep(milliseconds, signal) {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", finish);
      resolve();
    };
    const timer = setTimeout(finish, signal.aborted ? 0 : milliseconds);
    signal.addEventListener("abort", finish);
  });
}

// Requests to the gateway that served the page.
import { recordGatewayTime, sleep, startStopwatch } from "./clock.js";

const tokenKey = "kernwick-token";
const requestTimeoutMillis = 7000;
const staleAfterMillis = 3000;
const streamSilenceMillis = 2000;
const reconnectDelayMillis = 500;

export const getToken = () => sessionStorage.getItem(tokenKey);

// setToken signs out if token is null, and announces the change with an event.
export function setToken(token, reason = "") {
  if (token === null) sessionStorage.removeItem(tokenKey);
  else sessionStorage.setItem(tokenKey, token);
  dispatchEvent(new CustomEvent("tokenchange", { detail: reason }));
}

// The message of a Problem is for the user.
export class Problem extends Error {}

const describeError = (error) => (error instanceof Problem ? error.message : "The gateway does not answer.");

// describeProblem replaces the details that address a programmer, or that advise an administrator to recover a site.
function describeProblem(path, { status, parameter, detail }) {
  if (status === 503) return "The site's ledger or this gateway is unavailable. An administrator sees the cause with kernwick sites.";
  if (status === 404 && parameter === "name" && path.startsWith("members/")) return "No member has this name. Enter its whole name.";
  return detail;
}

async function sendRequest(path, signal) {
  const requestID = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const headers = { Authorization: `Bearer ${getToken()}`, "Kernwick-Request-Id": requestID };
  const response = await fetch(`../v1/${path}`, { signal, cache: "no-store", headers });
  // Only a gateway repeats the ID, so neither a proxy's page nor its cache can show a zone as clear, or sign the user out.
  if (response.headers.get("Kernwick-Answer-To") !== requestID) {
    response.body?.cancel().catch(() => {});
    throw new Problem(`A proxy has answered in the gateway's place, with status ${response.status}.`);
  }
  recordGatewayTime(response.headers.get("Date"));
  if (response.ok) return response;
  const problem = await response.json();
  if (response.status === 401 || (response.status === 403 && path === "sites")) setToken(null, problem.detail);
  throw new Problem(describeProblem(path, problem));
}

// fetchOptional returns the answer to one GET, or null after any failure.
export function fetchOptional(path) {
  return sendRequest(path, AbortSignal.timeout(requestTimeoutMillis)).then((response) => response.json()).catch(() => null);
}

// Poll repeats a GET until signal is aborted. It calls onChange after each attempt, and when its value becomes stale.
export class Poll {
  value = null;
  error = "";
  #getAge = () => Infinity;
  #intervalMillis;

  constructor(path, intervalMillis, signal, onChange) {
    this.#intervalMillis = intervalMillis;
    this.#run(path, signal, () => signal.aborted || onChange());
  }

  // The age of a value counts from its request.
  isFresh() {
    return !this.error && this.#getAge() < this.#intervalMillis + staleAfterMillis;
  }

  async #run(path, signal, notify) {
    for (let staleTimer; !signal.aborted;) {
      const getAge = startStopwatch();
      try {
        const response = await sendRequest(path, AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMillis)]));
        [this.value, this.error, this.#getAge] = [await response.json(), "", getAge];
        clearTimeout(staleTimer);
        staleTimer = setTimeout(notify, this.#intervalMillis + staleAfterMillis - getAge() + 1);
      } catch (error) {
        this.error = describeError(error);
      }
      notify();
      await sleep(this.#intervalMillis - getAge(), signal);
    }
  }
}

// followStream reads server-sent events, and reconnects until their end event or until signal is aborted.
// onConnect runs before each request, and returns the function that handles the events of that
// connection. That function may throw to reconnect, or return true to reconnect without onBreak.
// onBreak receives why a connection was lost.
export async function followStream(path, signal, onConnect, onBreak) {
  connections: for (; !signal.aborted; await sleep(reconnectDelayMillis, signal)) {
    const connection = new AbortController();
    try {
      const handleEvent = onConnect();
      for await (const { name, data } of readEvents(path, signal, connection)) {
        if (name === "error") throw new Problem(describeProblem(path, data));
        if (handleEvent(name, data) === true) continue connections;
        if (name === "end") return;
      }
      throw new Error("the stream has no end event");
    } catch (error) {
      if (!signal.aborted) onBreak(describeError(error));
    } finally {
      connection.abort();
    }
  }
}

// readEvents does not use EventSource, which cannot send a token in a header.
async function* readEvents(path, signal, connection) {
  const awaitWithin = (milliseconds, promise) => {
    const timer = setTimeout(() => connection.abort(), milliseconds);
    return promise.finally(() => clearTimeout(timer));
  };
  const response = await awaitWithin(requestTimeoutMillis, sendRequest(path, AbortSignal.any([signal, connection.signal])));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let buffer = ""; ;) {
    const { value, done } = await awaitWithin(streamSilenceMillis, reader.read());
    if (done) return;
    const blocks = (buffer + value).split("\n\n");
    buffer = blocks.pop();
    for (const block of blocks) {
      signal.throwIfAborted();
      const match = /^event: ([^\n]*)\ndata: (.*)$/s.exec(block);
      if (match) yield { name: match[1], data: JSON.parse(match[2]) };
    }
  }
}
